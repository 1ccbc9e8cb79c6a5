# Each node of a machine without a needed link gets a term

- **Found by:** a model that tested one-way blocks between three machines. Commits stopped for over 8 s, or over 20 s if the controller restarted too.
- **Cause:** A resignation lowered only the rank of its node, so the machine's other nodes followed, for 1.3 s each. A controller that could not reach a coordinator for its claim had no evidence
  against its own link, and waited for 20 s.
- **Fix:** A coordinator ranks each candidate by the latest resignation in its zone. The check of the links to the old logs also covers the coordinators during the claim.
- **Measured:** In 72 simulated blocks on three machines of four nodes, 29 gaps exceeded 5 s before (10.4 s at most), and none after (4.1 s). With a restart of the controller at each block, and TCP's backoff,
  6 gaps exceeded 20 s without the second change. With it, one exceeded 5 s (5.1 s); that is two faults on three machines.
- **Test:** `Restarts/ManyNodesOnAMachine.*`.
