# A damaged former copy seeded a team (partly open)

- **Found by:** a model that retested the use of [former copies](bug-quarantined-former-copy-unusable.md), in 2 of 2 runs.
- **Symptom:** A quarantined table is damaged. The team that it seeded acknowledged commits until its only replica found the damage. The next `recover` could only empty its shards.
- **Cause:** Nothing scrubs a quarantine, and the conversion read only the private keys.
- **Fix:** The node verifies the former copy first. If that fails, the team takes no read, and the node no longer offers the copy.
- **Test:** `DamagedLastFormerCopy.SeedsNoTeam` fails without the fix.
- **Cost:** The team is unavailable while the node reads the whole copy.
- **Open:** The planned team acknowledges blind writes until it is suspended. On real processes with the fix, 16 such commits right after the acceptance were still lost,
  and listed by the next `recover` (one run). `DamagedFormerCopyKnownIssue.IsOfferedToASalvage` is the expected failure. Untried: verify a copy before offering it, or
  suspend a seeded team until its seed follows the stream.
- **Limits:** A stranded seed is not verified; it was scrubbed only while it was open. `recover` exits before the verification ends, and `status` reports a failed one as copying.
