# The test of dropped log events assumed one gap

- **Found by** CI, where `StandardErrorWriter.FullPipeDropsEventsAndReportsTheirCount` failed. Twelve copies on two cores repeated that once in 300 runs.
- **Cause:** the test was wrong. It expected all dropped events to be consecutive. If the writer's thread starts late, the queue overflows first, then moves 64 KiB into the pipe, accepts more events and overflows again. The product reports both gaps.
- **Fix:** the test accepts any number of gaps. It still requires a drop, the order of all written events, and the exact count of each gap at its position.
