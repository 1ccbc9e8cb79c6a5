# Confined log groups

## Problem

A controller that is cut off with its availability zone sees what it would see if all other machines had failed. It placed all logs beside itself, and the loss of that one
availability zone then took acknowledged commits. A flap, a one-way block and a slow link all lead there, each through another penalty.

## Options

| Option | Verdict |
|---|---|
| Better blame alone | It helps, but every heuristic errs sometimes, and here an error loses data. |
| A log in each availability zone that votes | A lossy or half-blocked availability zone votes too, and would stop all commits. |
| Never confine a group | The loss of all other log nodes would stop a cluster that has a majority and three log zones. |
| Confine it after a delay | After a heal, TCP's backoff keeps healthy nodes unregistered for an unbounded time. |
| Confine it only with the coordinators' evidence (chosen) | A majority always includes one outside, whose pings do not cross the suspect link. |

Two cases need no spread. An availability zone with a majority of the coordinators cannot be lost anyway. With log nodes in only one other zone, a fault of that machine cannot be
told from one of the link, and must not stop the commits. `status` claims no tolerance of an availability zone in either case.

The first version counted each log node that a coordinator could ping. A model that tested two availability zones with a witness showed that a one-way block of one then stopped
all commits: its nodes answered, but could serve no log. A node therefore also drops out if its links with the controller fail while those of a majority of the coordinators work in
the same checks. A fault of the controller's availability zone would affect that majority too.

The recruiter asserts that the logs that it starts are those that have passed this check. The script `disturbed_availability_zone_loss` checks the published generations.

## Cost

With logs in only two availability zones, a partial fault of one costs the two checks, and they may not conclude while its link merely loses packets. That is open (`WitnessLayoutKnownIssue.*`).

Most long gaps had two other causes: a controller behind the lossy link kept its term for up to 3 s, and a sound one resigned for its missing links, so that its successor was behind the link again.
The first now also counts a late witness against its own link. The second keeps its term while most coordinators are punctual and all late nodes share one availability zone (`WitnessHeartbeats.*`).

| Simulated, 40% loss | Gaps over 5 s | Longest (s) |
|---|---|---|
| Before, 200 seeds | 21 | 10.5 |
| Both rules, the same seeds | 2 | 5.4 |
| Before, 80 of them | 10 | 10.5 |
| Failed try: the controller's own availability zone never counts as late, 80 seeds | 10 | 10.5 |
| Only the first rule, 80 seeds | 5 | 7.9 |

With both rules, 30% loss gave 5 such gaps in 100 seeds, of up to 8.1 s, so the expected failure now uses that rate. A late availability zone could count as unreachable at once, but flapping would then confine the logs.
