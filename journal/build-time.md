# Build time and the layout of directories

## Problem

Four directories had over 50 files each. `node/node.h` included every role for its options, and every simulated cluster
includes `node/node.h`, so one new controller option rebuilt 199 of 699 objects.

## What changed

| Change | Effect, measured alone |
|---|---|
| `RoleOptions` holds each role's options by `Indirect`, with forward declarations | 49 objects depend on `controller.h`, instead of 199. |
| Precompiled headers of the libraries, one for the layers and one for the tests | Not timed alone. A cold build of all programs and tests takes 60 core-minutes with them. |
| Checkouts share `ccache` despite the precompiled headers | A second checkout hits 682 of 687 objects, and takes 1.4 core-minutes. |
| `.ci/run` runs the linters and sanitizers beside `make test` | See `goals-of-0.4.0.md`. |

`cluster_state.h` still reaches 408 objects. Every role and the client hold a view by value, so forward declarations do
not help; it would take a smaller type for the view.

Disaster recovery has a directory in each of `cluster/`, `roles/controller/` and `roles/distributor/`. One directory for
all of it would make one role include another.

## What failed

With CMake's own flags for a precompiled header, a second checkout hit 14 of 704 objects. CMake passes
`-Xclang -include -Xclang ABSOLUTE_PATH`, which ccache 4.7 hashes as it is. `-include-pch` alone suffices for clang.

## Where the remaining time goes

`-ftime-trace` of `recovery.cpp`: of 8.2 s, 2.6 s parse the project's headers, 1.6 s instantiate functions and 3.7 s
optimize. Of `single_history_test.cpp`: 13.7 of 21.8 s optimize. Precompiling the project's lower layers could save part of
the first figure, but each change of one of those headers would then rebuild every object. That was not tried.
