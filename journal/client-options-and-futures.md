# Options and futures of the C ABI

## Options

Every unlisted option was accepted, so 200 commits with `first_in_batch` shared 2 versions, and `tls_verify_peers` checked nothing.

Refusing all that is not implemented does not work. The bindings set `raw_access`, `lock_aware` and
`used_during_commit_protection_disable` themselves, and the Java binding tester sets `bypass_unreadable`. The last two are now
implemented. An option is ignored only if no result can become wrong: `report_conflicting_keys` stays accepted, because
the read that it enables fails with an error.

## Futures

| Case | Choice | Rejected |
|---|---|---|
| Cancelled commit | It cancels the transaction. | FoundationDB's `commit_unknown_result` for the watches: `on_error` retries it, which could apply the commit twice. |
| `fork()` | The child fails every future that the pool has allocated. The pool is consistent under the queue's mutex. | A list of running operations, which the network thread may be changing at the fork. |
| Stopped network | The callbacks run on another thread, for up to 1 s. | The network thread: the Node.js binding joins it on the thread that consumes the callbacks' results. |

The new tests also found that a future refused a second callback, so Python's `on_ready` followed by `wait` failed.
