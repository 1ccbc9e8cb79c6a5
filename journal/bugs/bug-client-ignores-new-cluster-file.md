# A client never read its cluster file again

- **Symptom:** a client that was cut off while all machines were replaced never committed again, although its file was current.
- **Fix:** each view check that ends without a view reads the file, and opens a stream to one coordinator that only the file names.
- **Rejected:** adopting the file's coordinators. A read-only file stays outdated for good, and would replace the newer set in memory.
  Trying all its addresses in turn would add their connection timeouts to every outage.
- **Test:** `test_client_that_missed_the_replacement_reloads_its_cluster_file` times out with 0.3.0. Half of the simulator's workload
  clients reload their file.
