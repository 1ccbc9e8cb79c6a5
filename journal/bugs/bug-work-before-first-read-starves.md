# A transaction that worked before its first read starved on a hot key

- **Found by:** a model that tested the clients. 0.2.0 has it too.
- **Symptom:** With 2 s of work before the read, 47 attempts in 120 s gave no commit.
- **Cause:** A reservation measures an attempt from its read version. Its margin for the time before that stopped at 1.28 s, so it always expired.
- **Fix:** The margin doubles up to the reservation's limit of 5 s.
- **Test:** `Starvation.AttemptThatWorksBeforeItsFirstReadCommits` fails without it. On real processes it commits in 14 attempts.
- **Cost:** A client that gives up after a dozen conflicts can delay writers of its keys for 5 s instead of 1.3 s. An attempt of over 5 s in all gets no protection.

## A regression of the fix

A script of an earlier bug failed with `transaction_too_old`, 5 of 5. Each of its attempts reads a key, and then waits for another write of it. With a margin
of 5 s, the attempt's own reservation held that write for the whole read window. Ending the margin at 4 s did not help, because the attempt that has waited counts twice.
Beyond its former limit of 1.28 s, the margin now extends a reservation to at most 4 s.
`Starvation.AttemptThatAwaitsAWriteOfItsReservedKeyDoesNotExpire` fails without that.
