# A full stderr pipe blocked the event loop

- **Symptom:** after one warning, a client hung despite its timeout. Servers used the same blocking `write`.
- **Options:** `poll` before the write races with the pipe's other writers. `O_NONBLOCK` would change the application's own descriptor.
  Reopening `/proc/self/fd/2` fails for journald's socket. None of them covers a file on a hung disk.
- **Fix:** a thread writes from a queue of 1 MiB. Further events are dropped, and counted in the next one that fits. Each exit path and
  the handler of fatal signals wait up to 1 s for the queue.
- **Cost:** SIGKILL loses the events that are still queued. At the limit of threads, the loop writes by itself and can block.
- **Tests:** `test_warning_to_a_full_pipe_does_not_block_a_timeout`, `test_server_standard_error.py`, `StandardErrorWriter.*`.
