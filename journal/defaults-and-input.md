# Defaults, typed input and test timing

This follows the review of defaults in [the dependency audit](dependency-audit.md#defaults).

## Defaults

| Default | Risk | Change |
|---|---|---|
| A rewritten cluster file got mode 0644 and the writer as its owner, and replaced a symbolic link. | A restricted file became readable, and the link's target went stale. | The mode, the owner where permitted, and the link stay. |
| The C library kept a relative path of its cluster file. | After a change of directory it could overwrite another cluster's file of that name. Found by reading. | The path is made absolute when the database opens (`test_relative_path_survives_a_change_of_directory`). |
| The shell started in `default` even with a tenant credential. | Every statement was refused. | It starts in the credential's tenant, as the libraries do. |
| The zone is the host name, in a container too. | Three zones can be one machine. | A node in a container refuses to start without `--zone`. A warning came first, but left the unsafe default in place. Nodes on loopback are exempt, because such a cluster is on one machine by construction. The kernel's boot id would identify the machine, but changes with each reboot. |

## Typed input

The cluster file, a credential and a shell script were each rewritten in 10 to 23 ways, such as other line ends, blank lines and
trailing spaces. Only one was misread: in a script with carriage returns as line ends, a comment swallowed all later statements, and the
exit status was 0. A credential with such line ends is refused as having no certificate, which stays.

Reading the tokenizer found a second: `set 'a b'` wrote the key `'a` with the value `b'`. A word that begins with a single quote is now an error.

## Tests that depended on the machine's speed

140 tests of real processes passed on two cores of a machine with a load average of about 70. That run left out the installation,
full-disk and other-language tests. Reading found these assumptions, none of which had failed:

| Test | Assumption | Replacement |
|---|---|---|
| Role failures | All faults fit into a load of 8, 20 or 60 s. | The load lasts at least as long, and until 7 s after the last fault. |
| `cirruskv bench` | A commit completes within 0.5 s. | The measurement runs until it has a commit, for at most 10 s. |
| The same | The measurement has begun at the first progress line. It waits for the servers' CPU samples. | Progress is labelled as warm-up until then. |
| Lost coordinators | Three nodes start and are diagnosed within 2 s. | The failing start is repeated until it gives the diagnosis. |

With those changes all 153 tests passed on two cores at a load average of 60 to 80, in 11 minutes. They left 3.5 GB of data directories, and
pytest keeps three runs, so a small disk could have made later clusters refuse growth. Only failed tests keep their directories now.

These remain, because the time limit is the promise under test or belongs to the product: the 5 s outage and the 3 s hand-over on `SIGTERM`;
`/health`, which fails after a disk stall of 2 s; and the tests that assume no recovery, which a stall of 1 s starts.
