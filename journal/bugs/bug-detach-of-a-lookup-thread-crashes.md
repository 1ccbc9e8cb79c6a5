# A client crashed while it detached a name lookup's thread

- **Symptom:** SIGSEGV in one of 200 `bench --library` processes on the slice, and in one of about 6,700 on the fleet, without a core
  file. 14,000 local processes never repeated it.
- **Cause:** each name lookup started a thread and then called `detach()`. In glibc 2.36, `pthread_detach` marks the thread as detached
  (`lock cmpxchg`), and its next instruction reads the thread's descriptor, which lies in that thread's stack. If the caller is
  preempted between the two, the thread can end and put its stack into glibc's cache of 40 MB. Once five more threads have ended, the
  stack is unmapped. So the crash needs bursts of lookups and busy cores. A local cluster has numeric addresses, and started no thread.
- **Reproduction:** 24 processes on 4 cores, each connecting to 64 named addresses at a time through `RealRuntime`.

  | Runtime | Lookup | Lookups | Crashes |
  |---|---|---|---|
  | 0.3.0, mimalloc | `/etc/hosts` | 4.5 million | 0 |
  | 0.3.0, glibc's allocator | `/etc/hosts` | 2.5 million | 0 |
  | 0.3.0, mimalloc | Delayed by 0 to 4 ms at random | 3.0 million | 5, all at `pthread_detach+0x1c` |
  | Fixed, mimalloc | The same | 11.5 million | 0 |

  The first two rows nearly ended the search. The cache evicts its oldest stack, so the newest thread must end before five older
  ones, which is probably why equal lookup times hid the crash.
- **Is it the fleet's crash?** Probably: the fleet had host names, 31 clients on 4 cores, and hundreds of nodes for each client to look
  up, and moving shards make clients connect to new nodes. Neither sighting left a stack, so **that is not proven**.
- **Fix:** `start_detached_thread` creates the thread detached, and `BlockingJobPool` reuses lookup threads. `cirruskv` prints a
  backtrace on a fatal signal. The simulator does not, because a seed replays in a debugger.
- **Wrong guesses:** mimalloc 2.0.9 with short-lived threads (first row). A model's review of `LocationCache`, `StorageReader`,
  `ReadAdmission` and the futures found no lifetime error; replica sets are never freed. Six clients with TLS and a library built with
  AddressSanitizer and UndefinedBehaviorSanitizer reported nothing in 225,092 commits, during 21 drains and 71 shard moves.
- **Test:** `test_library_detaches_no_running_thread` replaces `pthread_detach` with `abort`.
