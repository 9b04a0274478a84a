# Returns

## The problem

A return hurt more than the failure. On twelve machines of four cores, at 275,000 operations a second, a region that came back after 25 s refused nearly all of its users for 12 s. A node that came back slowed its two neighbours for several seconds.

## A region

A cell served as soon as it had a leader. But it answers a write only once it has applied the home's entry, and that lay behind all that it had missed. Reads waited, and then went home 2,048 at a time. With no answers, the windows at the sockets closed.

The way around, through another region, was never taken, as the cell said that it served. And it held each write for 1.24 s, until the local cell could no longer have served a read without it.

| Change | Why |
|---|---|
| A cell whose own lane is stale, and served by a stand-in, declines calls until it is fresh and warm. | Most of its region's users are in that lane, so the way around leads to their home. |
| The router asks the local leader to raise its *floors* to what the stand-in has shown, and then confirms. | The hold becomes a round trip within the region. |
| A router that has just started waits 120 ms for a local leader, not 700. | Those calls had filled the windows before the first answer. |
| A replica replays its log before it warms its cache. | Warming was a quarter of the processor in those seconds. |

Declining for *any* stale lane was rejected: one slow far link would send every user abroad for the sake of the travellers.

For the hold, the first design was a lease by which the cell promised to serve no copy older than some time. It needed two clocks compared, a rule for suspensions, and one for a leader that hands over early. Floors are positions. A later leader needs no telling, since it proves itself fresh as of its own start. A router that cannot hear a healthy leader would starve it by raising them for ever, so a leader that serves heeds only one that does.

On one busy host, at 200,000 a second, after 20 s away. Each is one run.

| | Refused in the end | Refusals by nodes, retried |
|---|--:|--:|
| Before | 131,700 | |
| Declining, and floors | 6 | 14,300 |
| And the last two | 0 | 1 |

What is left there is the half second in which nothing listens, and the clients' retries of that.

With the region's links capped at twice its writes, 15 s away took 23 to 29 s to catch up, where 15 would fill the links. Most of its reads were refused meanwhile, as they do not fit such a link.

## A node

Catching up was meant to go at three times the rate of writes. But a tick in which the leader had applied nothing forgave all that had been read, and rounds can be longer than ticks. It then went in bursts of a megabyte for each shard. On a neighbour that was 85% busy, the reactor's passes fell from 700 a second to 60.

Now only a pause of 100 ms lifts the pace, it reads 128 KiB at a time, and a busy leader gives 1.25 times the writes.

Leads and lanes go back a shard at a time, over 6 s. A lead holds its shard up for a round trip or two, and a lane for about 300 ms, so together they had been more than 1% of a second's calls.

## On twelve machines

At 275,000 a second those machines have little processor to spare. Each row is one run.

| | A node's return: its region's worst write p99 | The region's return |
|---|---|---|
| v0.4.0 | 1,446 ms | 945,000 refusals at its own generator, and 22,000 at the others'. Ready after 21 s. |
| Declining and floors alone | 1,233 ms; in another run, 12,000 refused | Refusals for 10 to 13 s |
| All of the above, and the release's other savings | 215 ms | Served its own calls again 7 s after its start. The others' generators had 41 refusals. |

The last row is no measure of the region's own users: their generator had failed to start, so the cluster had three quarters of the load, and the returning region only its visitors.

## Tried, and dropped

**One reader of the log at a time**, to leave cores to the calls. Leaders then replayed no faster than followers. On the twelve machines the return took 16 s rather than 11, with as many refusals in all.

## Paced by the processor

A region that came back after 50 s, at 140,000 operations a second on six shared cores, still had a fifth of all reads refused for six seconds (`test/faults/load/region_returns.py`). The cluster needs 3.5 cores, and the return took all six.

The guess was that the returning nodes were busy applying. A profile showed that the *stand-in* was the busiest, and spent 55% of its time reading its log back. It opened the segment, and checked the folder, for each record. A log now keeps up to eight segments open, until its next trim.

And nothing limited fetches but the link. A node now has a pace for them, which grows by a quarter every 100 ms, and halves whenever events wait over 1 ms for a turn. A lane always gets three entries for every two that are written, so a node that is busy for good still catches up. The pace applies only while a stand-in serves the cell's callers: otherwise they are waiting for those very entries.

| | Refused | Ready after |
|---|--:|--:|
| Before, two runs | 1.4% and 1.6% of the run's reads | 18 s |
| With both changes, four runs | None | 26 to 28 s |

The two changes were not run apart. Pacing by `Busy`, as a member's backlog is, was rejected. That takes a mean wait of 10 ms, by when calls are being refused. Shrinking the link's window instead would have confused two limits: the floor that outruns the writes must not apply on a thin link.

## While a node reads its disk

On 48 machines a node took 6 to 9 s to open its data. Its port was shut for 5 s, and it then answered `LOADING`. The host now starts first, without replicas, and routes calls as a gateway's does. It drops every message for a replica, since its usual answer, that it has none, would make its disk pass for an empty one.

A gateway inside the process was the alternative. Its connections would have had to be closed or handed over once the node was open.

## Users stay away until it has caught up

On [twelve machines](../measurements/whole-load.md#faults), `/servingz` called a region's users back 5 s after its start, and half of their requests were then refused for 25 s. It passed because the stand-in answered for the region. Every request then cost the stand-in a read at the home, where a user's own had been a plain one, and took the returning nodes' processors from catching up.

`/servingz` now fails while most shards are read abroad. Shards catch up one by one, over as much as 30 s there, so it then waits for the last, or for a minute. We had held back for fear of emptying a balancer that knows only one region. That one has `/servingz/anywhere`, as do the gateways' pods.

The region had also needed 67 s to be ready after 20 s away. That is about what three entries for every two allow, so we take it that waits never fell to the pace's 1 ms there. It is now 2 ms. The last row below had 4, but with that a simulated node whose turns took 15 ms was not slowed. And all lanes were fetched from the nearest region, which is the stand-in. Those that are over 1,000 entries behind now come from the other two, while those links have room.

One run each, at 200,000 a second on six shared cores, after 15 s away:

| | Reads refused | Worst read p99 from its start | Users back after | Ready after |
|---|--:|--:|--:|--:|
| Before | 18,483 | ∞, and over 180 ms for 18 s | 2.4 s | 28.8 s |
| `/servingz` waits, with [later shedding](shedding.md) | None | 132 ms | 11.1 s | 18.1 s |
| And the other sources, at the quicker pace | None | 112 ms | 7.9 s | 15.3 s |

## What is left

- **Calls that go round a returning cell are expensive.** The read p99 is over 200 ms until it has caught up, for callers who do not wait for `/servingz`.
- **A lane could go back in a third of the time.** If the stand-in and the returning cell have both promised nothing since the stand-in's epoch, no other takeover can have a quorum, and the two could do without a third region. It needs the model first, above all for two lost disks.

## After v0.8.0: callers come back last, and a few at a time

With a region away at 45% of capacity, the read p99 passed a second when `/servingz` called its users back. Waiting for the lanes alone, or using one reactor, had not helped. So the returning nodes' counters were read each second, with 150,000 operations a second and one core for each region, on a crowded host:

| In the worst second of the callers' return | v0.8.0 | Now |
|---|--:|--:|
| New connections | 2,058 | 143 |
| Writes forwarded to another region | 2,941 | 179 |
| Reads that could not be answered on the spot; their median wait, ms | 4,401; 53 | 1,157; under 1 |
| The region's processor time, of its one core | 1.02 | 0.71 |
| The cluster's read p99, ms | 422, and 1,424 in another run | 10 |

Every session came back in the same second, with a token from the stand-in. A request with such a token may have to wait for its entries, so callers keep it out of their pipelines, and opened a connection for each. Most lanes were still with the stand-in too, so their writes took a second trip. Together that filled the core. The folders were in memory, so a cold cache cost little here, and may add to it elsewhere. Two things changed together, and were not run apart:

- `/servingz` also waits for the lanes, which it finds by a strong read. To keep that short, lanes go back between 3 and 4.5 s after catching up, not between 3 and 9. A lane's 300 ms spoil a second's p99 however they are spread, so fewer such seconds are better. They now mostly go before the leads, which had restarted their wait: an idle region that was paused is whole after 5 s, not 17.
- Its processes then pass in turn over 6 s, and the generator's balancer sends callers in proportion, as real ones do. A balancer that moves a whole region at once gets only the first change.

The price is that the stand-in has the region's users for about 7 s longer. They were back 17 s after the start, against 11 to 16.

## Catching up with nobody to protect

On 48 machines a region needed 52 s to catch up after 30 away, beside 2.3 idle cores a node. That is what three entries for every two and the least pace allow. Stalls alone do not explain it: they add about 0.1 ms to the mean wait. Applying large batches does, and the pace halved at 2 ms for the sake of callers that the region did not have.

A node that has under 500 calls a second, on a machine that is under 80% taken, now slows only at 8 ms. In the simulation, a node whose turns take 15 ms catches up in 2.0 s, against 3.4 with callers and 1.6 when idle. It has not been run on those machines.

One run of `shop.json` at 200,000 on twenty shared cores, with eu-north dead for 10 s, refused nothing. It was writable after 1.53 s. The read p99 was 5 to 8 ms in each second of the callers' return, but 16 to 61 in the five seconds of catching up, against an aim of 20. Whether that is the sources' work of reading their logs back, or the quicker pace on a shared host, was not traced.

It was the sources. In a later run, every pass of over 6 ms and every fetch was logged. As the pace rose, fetches grew to 4 MiB, and each took its source's reactor up to 10 ms to decode and send. The slow reads were in that region and that second. A fetch is now 1 MiB at most, unless its lane needs more to outrun its writes.

Copying a shard where that is less work than its missed entries has not been built, as it seldom is. A node misses at most `kept_log`, 2 GiB by default, and is sent copies beyond that. A Larkspur node has 240 GB. In the run above, 13 s away were 230 MB of entries, and the data was more. So a copy wins only for a cluster with little data and a far larger `kept_log`. It would also freeze the cell, and need room for the data twice.

## The node that started first

On 48 machines, the returning region refused 45,000 attempts a second for 15 s after its callers were back, nearly all on one node. That had opened its data 0.3 s before its neighbour, and won its four elections too. The neighbour was then warming its cache for 45 s, and no lead goes to a member that is. But the holder was as cold. Nodes with four to six leads refused nothing.

While a cell leaves its calls to a stand-in, a handover costs nobody anything. So the lead now goes to the planned node at once, however cold or busy that is. Each replica tries that only once, or a sick node would keep getting it. It has not been run on those machines.

Holding the lanes back until the cache is warm would have left the stand-in, which was refusing too, with both regions for 30 s longer.

## Writes to a region that is still reading its disks

Those were confirmed only after 3.4 and 4.8 s on rented machines, where 3 are allowed. They go through the stand-in, and are then held for 1.24 s, as no local leader can yet raise its floors. On a quiet host, with the opening made to take 6 s, the first were confirmed after 1.51 s of the 1.75 that a call has. Those machines' p99 was 0.3 s above the trip, so we take it that some attempts ran out of time: 1.75 and 1.5 make 3.3.

The hold could be dropped if two members said that they have no replica open. But a router that has just started may know an old list of members, and the new ones may be serving. That needs a model, and was not built. Callers who wait for `/servingz` meet none of this.
