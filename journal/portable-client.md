# A client library for any distribution

**Problem.** `libfdb_c.so` of 0.3.0 needed glibc 2.34, `libfmt.so.9`, OpenSSL 3 and the libstdc++ of GCC 12. The Python binding 8.0.1
did not load either: it selects API version 800, and looks up `fdb_transaction_get_range_split_points_with_limit`.

## Reaching an old glibc

Linked statically, the library still imported 30 symbols that are newer than glibc 2.17. 21 are thread and `dl` functions that only
moved into `libc.so.6`, and the others are new.

| Option | Result |
|---|---|
| Build in an old sysroot | Not tried: Debian 12 has none, and its `libstdc++.a` and `libcrypto.a` would still need the new symbols. |
| `.symver` in a forced header | Not tried: it changes every compilation, and misses the prebuilt archives. |
| `--wrap` and `.symver` for each function | Not tried: it would record the thread functions as part of `libc.so.6`, where an old glibc lacks them. |
| Link against stubs with only old versions | Chosen. `scripts/build_glibc_stubs.py` derives them from the installed glibc, and a newer function fails the link. |

`portability/glibc_functions.cpp` defines the nine missing symbols. Below 2.17, `clock_gettime` and `secure_getenv` would need
definitions too, for distributions whose kernels lack `getrandom`.

**Check.** Under the loaders and libraries of glibc 2.17 and 2.28 (conda-forge's `sysroot_linux-64`), with TLS, these passed: a commit and a
read, an exception inside the library, a rewrite of the cluster file, `stress.c` and `calls_after_close.c`. The kernel was a current
one. Only x86-64 was built. `make test` checks the symbol versions, and does not run an old glibc.

## Consequences of private copies

- The host's OpenSSL can no longer free our state at exit, or meet our locks in a forked child. The exit handler and `OpenSslGuard` are
  deleted, and a commit with TLS in an exit handler now succeeds. A thread's OpenSSL state is freed after each open, which had
  [crashed hosts](bugs/bug-thread-exit-holds-openssl-lock.md) that shared it.
- The library ignores `openssl.cnf`, which may load modules of another OpenSSL. It therefore no longer follows a system's FIPS mode.
  The server and the native client still do.
- `pthread_exit()` in a callback unwinds our frames with the host's libgcc, and our personality routine uses the private copy.
  `portability/unwinder.cpp` initializes that copy at load time. Without it, `callback_ends_its_thread.c` aborts.
- The library no longer calls the host's `operator new`, so `bench --library` loses the prefetch in that of `cirruskv`. The effect was
  not measured.
