# Twins: one holder for each name

## Problem

A second process with a live node's name dialled the same peers, and each new connection replaced the other's. The real node's clients waited while status said healthy. Worse, two processes could vote and acknowledge as one member.

Marks made that sharper. A mark says that a disk has all that its node acknowledged. If the name has meanwhile run on another machine, the first machine's mark is false, and so is the memory of a process that was only paused.

## Who may have the name

These were weighed by argument, not measured.

| Option | Verdict |
|---|---|
| A lease in the directory | The directory lives in cells, which need their members first. A rebooted region could never start. |
| The newest process wins | A twin that its supervisor restarts every 2 s would evict the real node as often. |
| Only the process at the listed address | While a new `topology.toml` rolls out, two peers list different addresses, and each would take its own. |
| Refuse while the holder's frames still arrive | A peer that wakes from a pause reads a dead process's frames, and would refuse its successor. Many links are idle, too. |
| **Ask whether another process answers to the name** | A refusal then means that a rival was alive just now. It costs one more handshake, inside the region, for each new instance, and 1 s if the old machine is silent. |

A peer asks at the listed address, and at the one that the last holder gave. So a node that has moved is defended before every file lists it, and a twin that nobody can dial gives way to the real node.

Only a node's own region keeps track, as it votes with no other. A starting node leaves the other regions alone until its own has taken it in, or for 500 ms, so a twin exits before it has displaced a long link's connection.

A host that the name has left is [refused without asking](../bugs/folders/old-hosts-take-the-names.md).

## The former holder

Asking is no proof, since a silent holder may only be paused. Safety comes from the other rule: a peer never takes an instance back. An instance is one table of marks, which means one folder on one machine since its boot. Each peer writes the change down before it takes a frame from the newcomer.

My first idea was for each process to name its predecessor. That chain breaks whenever a process dies before it has reached some peer.

A replica joins an established generation only once both other members have answered it, so both have by then cut the former holder off. With one answer it can only form a provisional generation, which its missing mark sends through a recovery, and that fences the old one. The former holder is told at its next handshake, drops its marks, and starts again inside the same process.

## What is left

- A peer that has lost its `holders` file may take a former holder, which runs on until it dials a peer that remembers. [The two cannot vouch for their cells](../bugs/replication/former-holder-taken-back.md).
- A virtual machine that is cloned with its memory is the same instance twice.
- The simulation has no transport, so it has no twins. The tests are `names_test.go` in the transport, and `test/cluster/twins_test.go`.
