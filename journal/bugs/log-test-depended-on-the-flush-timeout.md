# The test of dropped log events depended on the flush timeout

- **Found by** reading the tests that use real threads. It did not fail in a run.
- **Cause:** the test was wrong. In `StandardErrorWriter.FullPipeDropsEventsAndReportsTheirCount`, the child process exited with about 0.9 MiB unwritten. The flushes at exit wait 2 s in all, so a parent or writer thread that got no CPU for that long lost the last lines. CI runs the sanitizers' copy of the test at the lowest priority.
- **Fix:** the child exits only after the parent has read the last line. All assertions remain. `RuntimeWaitsForUnwrittenLinesUntilTheFlushTimeout` now covers the flush: with a pipe that nobody reads, the runtime's destructor waits at least 1 s and then returns.
