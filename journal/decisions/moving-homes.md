# When to move a traveller's home

## The problem

The p99 forgives 1% of writes. If homes never move, distance alone makes 2.6% of the reference workload's writes miss 80 ms. Whatever share a policy leaves is taken from what disks, elections and lost packets may use. So the measure here is the share of *slow* writes: those that take over 80 ms, and longer than they would with the home in the writer's region.

Two rules bound the search. An account that two far regions write in turn may move twice in 40 writes, and a seller who writes at home must not be moved by readers.

## The options

All six are in commit `e30975a`, where `go test -bench Study -benchtime 1x ./internal/mobility` prints the tables below. None moves a partition to a region whose nearest neighbour is already the home, and all place a new user at their first write.

| Policy | Moves a partition |
|---|---|
| Never | Only on `HS.MOVE`. |
| After 3 writes | When one region has made three writes in a row. |
| First write | On any write from elsewhere, with no hysteresis. It breaks the first rule. |
| First write, guarded | By the kept policy's rules for writes, ignoring reads. |
| First reads, original | On a read if it was unused for 10 s, else on a write. It then stays for 10 s. |
| First reads, kept | As [the manual](../../docs/using/travel.md) says. |

## How they were measured

On a shared machine, noise drowns a tenth of a percent of waits. So the policies' real code was driven by a seeded model: one shard of six, visits drawn as the benchmark draws them (without the eight hot users), and messages that take half a round trip. Nothing else takes time, so a real cluster has these slow writes and others. Each figure is one run of 300 s, or 60 s for the tenfold loads, after 100 s of warm-up.

| Scenario | Differs from the reference by |
|---|---|
| reference | Nothing: 1,000,000 users at 110,000 operations a second |
| few-users | 100,000 users, so travellers were often just active at home |
| tenfold | 10,000,000 users at 1,100,000 |
| tenfold-few-users | 1,000,000 users at 1,100,000 |
| short-trips | One visit a trip |
| short-visits | Two visits a trip, of 11 operations |
| shared | The account is also used at home on 30% of trips |
| new-users | 5% of visits are by new users |
| untagged | No tag names a home |
| write-heavy | One write for each read |
| plain-probes | 1% of writes are read back everywhere at the default level |
| elections | Every region changes its leader every 30 s |
| export | One region reads 5,000 idle partitions a second from the shard |
| three-regions | Round trips of 20, 75 and 90 ms |
| three-continents | Six regions in three pairs, 20 to 240 ms apart |

Slow writes, in percent:

| | Never | After 3 writes | First write | First write, guarded | First reads, original | First reads, kept |
|---|---|---|---|---|---|---|
| reference | 2.62 | 0.60 | 0.25 | 0.25 | 0.15 | 0.09 |
| few-users | 2.43 | 0.62 | 0.24 | 0.24 | 0.15 | 0.09 |
| tenfold | 2.49 | 0.57 | 0.23 | 0.23 | 0.13 | 0.08 |
| tenfold-few-users | 2.52 | 0.64 | 0.25 | 0.25 | 0.14 | 0.09 |
| short-trips | 2.58 | 2.02 | 1.05 | 1.05 | 0.99 | 0.32 |
| short-visits | 2.51 | 2.72 | 1.83 | 1.83 | 1.41 | 0.62 |
| shared | 2.58 | 1.26 | 1.01 | 1.01 | 0.93 | 0.89 |
| new-users | 2.99 | 1.01 | 0.66 | 0.66 | 0.56 | 0.50 |
| untagged | 2.56 | 0.59 | 0.25 | 0.25 | 0.15 | 0.09 |
| write-heavy | 2.60 | 0.16 | 0.09 | 0.09 | 0.13 | 0.08 |
| plain-probes | 2.56 | 0.60 | 0.24 | 0.24 | 0.14 | 0.08 |
| elections | 2.62 | 0.65 | 0.25 | 0.25 | 0.18 | 0.17 |
| export | 2.60 | 0.57 | 0.22 | 0.22 | 0.12 | 0.09 |
| three-regions | 1.62 | 0.34 | 0.13 | 0.13 | 0.07 | 0.03 |
| three-continents | 3.92 | 0.90 | 0.37 | 0.37 | 0.22 | 0.13 |

Moves a trip / hops between regions in 100 writes. Most of the hops that remain are to a nearest neighbour, and cost no time. The export's own moves count as if they were trips'.

| | Never | After 3 writes | First write | First write, guarded | First reads, original | First reads, kept |
|---|---|---|---|---|---|---|
| reference | 0.00 / 4.85 | 1.16 / 2.20 | 1.50 / 1.75 | 1.34 / 1.75 | 1.36 / 1.61 | 1.44 / 1.53 |
| few-users | 0.00 / 4.92 | 1.28 / 2.44 | 1.49 / 1.94 | 1.34 / 1.94 | 1.33 / 1.81 | 1.34 / 1.74 |
| tenfold | 0.00 / 5.02 | 1.06 / 2.50 | 1.30 / 2.04 | 1.24 / 2.04 | 1.26 / 1.91 | 1.30 / 1.84 |
| tenfold-few-users | 0.00 / 5.06 | 1.23 / 2.59 | 1.40 / 2.07 | 1.30 / 2.07 | 1.33 / 1.94 | 1.32 / 1.87 |
| short-trips | 0.00 / 5.15 | 0.56 / 4.39 | 1.05 / 3.09 | 1.03 / 3.08 | 1.19 / 3.00 | 1.32 / 2.10 |
| short-visits | 0.00 / 5.13 | 0.29 / 5.41 | 0.92 / 4.18 | 0.91 / 4.18 | 1.15 / 3.62 | 1.28 / 2.54 |
| shared | 0.00 / 4.83 | 1.64 / 3.08 | 6.09 / 2.73 | 1.99 / 2.75 | 1.93 / 2.64 | 2.06 / 2.60 |
| new-users | 0.00 / 5.58 | 1.14 / 2.99 | 1.48 / 2.54 | 1.33 / 2.54 | 1.33 / 2.41 | 1.42 / 2.33 |
| untagged | 0.00 / 4.87 | 1.14 / 2.32 | 1.47 / 1.88 | 1.30 / 1.88 | 1.32 / 1.75 | 1.38 / 1.67 |
| write-heavy | 0.00 / 4.80 | 1.52 / 1.61 | 2.42 / 1.52 | 1.43 / 1.51 | 1.37 / 1.56 | 1.44 / 1.50 |
| plain-probes | 0.00 / 4.93 | 1.15 / 2.34 | 1.42 / 1.86 | 1.32 / 1.86 | 1.34 / 1.73 | 1.39 / 1.65 |
| elections | 0.00 / 4.85 | 1.12 / 2.26 | 1.50 / 1.75 | 1.37 / 1.75 | 1.36 / 1.65 | 1.38 / 1.64 |
| export | 0.00 / 4.98 | 1.13 / 2.35 | 1.44 / 1.90 | 1.28 / 1.90 | 740.10 / 1.76 | 6.27 / 1.72 |
| three-regions | 0.00 / 4.85 | 0.69 / 3.14 | 0.78 / 2.87 | 0.76 / 2.87 | 0.77 / 2.78 | 0.81 / 2.75 |
| three-continents | 0.00 / 4.84 | 1.33 / 1.82 | 1.72 / 1.30 | 1.55 / 1.30 | 1.57 / 1.15 | 1.63 / 1.06 |

### Against real clusters

`homestead bench --rate 22000 --users 200000 --seconds 40 --nodes 3`, once each, with no wrong answers. The first five rows' model is the `as-measured` scenario, which has the same short warm-up.

| | Hops in 100 writes | Model | Moves a trip | Model |
|---|---|---|---|---|
| Never | 5.07 | 5.14 | 0.00 | 0.00 |
| After 3 writes | 2.67 | 2.40 | 1.20 | 1.29 |
| First write | 2.12 | 1.89 | 1.27 | 1.36 |
| First reads, original | 1.83 | 1.77 | 1.18 | 1.33 |
| First reads, kept | 1.98 | 1.69 | 1.17 | 1.38 |
| Short trips: first reads, original | 2.80 | 3.00 | 1.02 | 1.19 |
| Short trips: first reads, kept | 2.11 | 2.10 | 1.25 | 1.32 |

A reference run has only 164 to 189 trips. That confirms the large gaps, but cannot separate the last three policies: the kept one even had more hops than the original. Short trips, with over 1,000 a run, do separate them, as the model predicts. The model's share of slow writes was not itself checked against a real run.

## The choice

The first reads. A visit makes ten reads for each write, so the move is usually over before it matters. The kept version has the fewest slow writes in every scenario, and these changes made it so.

| Gap in the original | Change | Effect |
|---|---|---|
| A return always cost a slow write, as the account had just been used abroad. Within 10 s of leaving it cost three. | A partition may go out and back before it counts as contested. It returns on two reads from where the trip began, if it fell silent abroad between them. | Reference 0.15% to 0.09%; short trips 0.99% to 0.32% |
| An export moved everything that it read. | Requests and moves on reads are rationed, with a reserve for partitions that are read twice. | 2,504 moves a second to 21, of which about 4 are travellers'; requests 2,505 to 962 |
| Partitions that shared a place in the table forgot each other, and a forgotten seller looked idle. | Sets of four. An unknown partition is taken to be as recent as the record that it evicts. | Tenfold: 0.12% with sets of one, 0.08% with four |
| Eight quick writes at home made an account "busy" for 2 s, though one user can make them and then travel. | Only a write that overlaps one at home shows a second user. | One slow write each way, in `TestTravellerStraightFromHomeWaitsOnce` |
| A contested account could be stuck with its minor writer. | A region that makes well over two thirds of the writes wins it. | `TestContestGoesToTheRegionWithMostWrites` |

Noting a read at home costs the same: 8.3 to 8.7 ns, against 8.6 ns, on a 32-core Xeon. Requests for a partition rose from 6 to 10 a second on the reference's shard.

## What was turned down, or went wrong

- **Letting reads take any partition that falls silent**, for the traveller who wrote at home seconds ago. It took few-users from 0.091% only to 0.086%, and moved a slow seller with one far reader. That traveller pays for one write instead.
- **Asking for a returning user every 67 ms, not 200.** The reference went from 0.088% to 0.084%, but a popular key would use up to three times as much of the ration of requests.
- **Counting a move as the change of writer.** A user who read for 9 s before each write moved ahead of it, so the contest looked 18 s old: 40 moves in 40 writes. The first write after a move now renews it.
- **Trusting a new leader's empty table.** Not built: it cannot tell a seller from an idle user. For 10 s it moves on writes, which is the guarded column's 0.25%.

What remains is mostly beyond a policy: a visit that starts with a write, a new user's first write, and the far half of an account that two regions really share.
