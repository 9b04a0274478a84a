# The audit trail

After a wrong password, a sign-in, a `NOPERM`, an export, an erasure and a drain, none of 82 log lines named a user (`test/faults/access/no_audit_trail.py`). The options below were argued, not timed.

## Where a record is made

At the process that took the request. A record at the home would need the user and address in every forwarded call, and would be lost or repeated in a takeover. A record in the database would fail just when operators give their most dangerous orders.

The price is that a process can die between an act and its record. So an order, export or erasure has a `started` line first, which is synced before anything runs. The second line only adds the outcome.

## Erasures in scripts

A script runs at its home, and its reply does not say whether it erased. So its node could neither record that nor enforce `erase = false`.

| Option | Verdict |
|---|---|
| Forbid `HS.ERASE` in scripts | The simplest, but the manual has allowed it. |
| Bind the right to the script, and return a flag | It needs a new format, and gives no line before the act. A sent script has no client to return to. |
| Go by the script's source | **Chosen.** A script with `HS.ERASE` in a string counts as an erasure, and the home refuses one from any other. Only a script that assembles the name breaks. |

Homes of v0.8.0 do not refuse such a script, and a node cannot know which home will run it. So until format 8, a user with `erase = false` can run no script that may write. Other users' assembled erasures go unrecorded there, as does all that a client does at a node of v0.8.0.

## Floods

Failed sign-ins come from strangers, and a client that connects for each request signs in thousands of times a second. An export is millions of requests. So the first of a kind from a host is written, and the rest of that minute are counted. Refusals have their own 20 kinds a minute, so they cannot crowd out a sign-in. 100,000 failures from 5,000 hosts make 41 lines (`TestAFloodIsCountedInAFewLines`). `TestAFloodOfFailuresIsCountedAndHidesNoOrder` sends 10,000 through sockets.

A file that rotates itself at a size was rejected, as a flood could then push the evidence out.

## The cost

A connection is searched for erasures only after it has asked for one. Other calls pay two untaken branches, and batches of plain reads nothing.
