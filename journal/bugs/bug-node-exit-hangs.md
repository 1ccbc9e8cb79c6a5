# A Node.js process never ended if it exited during reads

- **Found by:** a model that tested the clients.
- **Symptom:** a deadlock at `process.exit()`.
- **Cause:** the binding's exit handler joins the network thread, which waits for room in the binding's callback queue.
- **Fix:** in a Node.js process the loop runs on a thread of the library, so `fdb_run_network` returns at most 1 s after the stop.
  Other programs keep their callbacks on the thread that they provide.
- **Test:** `exit_with_reads.js` in `test_node_binding`; on 0.2.0 that test did not end before it was killed. The script passes.
- **Cost:** one more thread in Node.js.
