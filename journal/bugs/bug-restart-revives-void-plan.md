# The restart of a node revives the plan that its copy has voided

- **Found by** a seed of the simulator's `lost_disks` scenario.
- **Symptom.** A node with a newer copy returns after the acceptance of a plan, and `recover` reports that the plan is void. The node restarts, and within 20 ms the plan is applied without its rows.
- **Cause.** The salvager judged each inventory by itself, and a node between two sessions is in none.
- **Fix.** It waits `salvage_timeout` for a node that has described a copy with commits that the logs lack. Stopping that node for longer still lets the plan continue.
- **Test.** `RecoverProcedure.RestartOfANewerCopyDoesNotReviveThePlanThatItHasVoided`.
