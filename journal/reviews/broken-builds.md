# Does verify catch a broken build?

## The problem

A checker that passes says little until it has been seen to fail. Unit tests feed the checkers bad histories, but do not show that verify's clients and faults would ever produce one. So real binaries were broken by a line or two each, and run with `homestead verify --seed 1`. Each figure is from one run.

## Results

| Aim | The change | Faults, seconds | Verdict (partitions that showed it) |
|---|---|---|---|
| P1 | `Envoy.stored` finalizes the owner's own batches, with no partner | `cut-and-wipe`, 15 | P1 (3) |
| P2 | `READ strong` is served as a local read | `kill-node`, 10 | P2 (30) |
| P2 | The desk forgets unapplied entries before it runs a write | `kill-node`, 10 | P2 (28), P1 (30), five other rules, and replicas differ |
| P3 | `Router.tryRead` lets a read pass its connection's writes | `kill-node`, 10 | P3 (30) |
| P4 | `FreshUntil` allows an hour | `cut-region`, 25 | P4 (33) |
| P5 | As for P1 | `cut-region`, 15 | P5 (4), P1 (5), reads undone (3), and the region never became ready again |
| Handoff order | `State.Next` ignores `Entry.After` | `cut-link,cap-link`, 30 | P4 (45), and replicas differ |
| Adoption | `Envoy.onConsent` ignores the other regions' higher logs | `lag-and-kill`, 10 | Nodes stop on a conflict between final entries, so the cluster never becomes ready |
| Token | `Cell.read` ignores the session's positions | `kill-node`, 10 | P3 (57) |

## What it missed at first

Four of those builds passed. The checkers were right each time; the run never produced the evidence.

| Passed | Why, as far as we can tell | Added |
|---|---|---|
| P5, with `cut-region` | Clients wait for each reply, and all of them also wrote to far homes. The moment a region was cut off they were stuck on those, and none asked the local home while its lease lasted. | The `stay` habit |
| P1, with `wipe-region` for 25 s | The dev network delivers messages that are in flight, so a killed owner's last batch still reaches its partner. | The `cut-and-wipe` fault, along with `stay` |
| Handoff order | Handoffs were rare, and a later write to the partition hides the damage. | The `arrive` habit: one write on each side of a handoff, and none after |
| Adoption, with `cut-link,kill-region` for 40 s | Ordinary catch-up hid it: a cell fetches what a third region has after 150 ms, whereas a takeover waits a second for the lease and then two round trips. | The `lag-and-kill` fault, which cuts the heir off until just before the lease ends, and leaves it twelve batches behind |

The wrong guess was that contention finds everything. Two of the four needed a user who does less.

At first `lag-and-kill` could restart its victim 1.9 s after the kill, and two of three such runs passed. With at least 3.4 s, nodes stopped on the conflict in the first episode of all six seeds tried.

## What it still misses

Removing an fsync cannot be seen, as a killed process leaves its page cache behind.
