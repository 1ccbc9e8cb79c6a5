# The output of `recover` omitted or denied some of its effects

- **Found by:** models that tested or read the command.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A run without an acceptance applied the `.revoked` file, and then said "nothing has changed". | The procedure did not know of that step. | It says "nothing else has changed" after revocations, replaced coordinators or an applied plan. | `test_recover_applies_the_revoked_file` |
| A plan that "gives up no commit" discarded the unread changes of all feeds. | Every plan restarts the feeds, which only the manual said. | Each plan says so. | `test_forced_recovery.py` |
| One loss had many identical lines about a copy of unknown age. | Each part had its own line. | Parts with one description are merged. | `PlanText.MergesThePartsOfALossThatHaveTheSameDescription` |

Subscribers were never misled: their earlier positions fail. The fixes cost nothing.
