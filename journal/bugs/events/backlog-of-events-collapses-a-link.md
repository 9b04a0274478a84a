# A backlog of sends or changes collapsed a link

A model found it twice, testing sends and feeds on real TCP. The links of one region carried 1 MB/s. Of sixty sends of 200 kB, 27 had run after 91 s, and the links had carried 246 MB. A feed did the same with 20 MB of changes. Half of other users' writes to that region failed meanwhile, and it did not end with the load.

**Cause.** A channel repeated every request under 256 KiB each 200 ms, beyond a round trip, while TCP still had the first copy. Once the queue was longer than a call's time, everything arrived too late. Each call was then made again after 100 ms. One that had waited in its window's line left with only 500 ms to go.

**Fix.** One mechanism serves both, in `forward/congestion.go`. Such calls are not repeated, leave only with most of their time, and back off once they are slow. The channel knows the home, which a courier does not, so one slow region delays no other.

The first attempt only spaced the repeats out, and backed off after timeouts. That passed in the simulation, and still collapsed on real TCP. It missed the calls that the home refused as too late, and forgot its pause at each takeover.

**Cost.** A delivery of over 4 KiB that is lost takes up to 2 s longer. A link on which one takes over half a second is not kept full.

**Each send was also logged twice,** in its entry's effects and again in the event that tells the relay. Since format 8 the event has no command, and the relay takes that from the effects. In one run of each, side by side on a crowded host, the sixty sends then took 42 s and not 60, and the links carried 50 MB and not 80. In the simulation's one seed, failed writes of visitors fell from 8% to none, but 8 MB still took 20 s.

**What is left.** The sixty sends are only 12 s of one link, and on real TCP a fifth of the other writes still fail. Before that change they failed even with `--control`, where only the log crosses. In the simulation twelve channels each put 200 kB on two links at once, and about 30 of 72 deliveries time out. Only a window that they share would end that. A delivery that ran but timed out is sent whole again. Clients' own writes of that size are still repeated. The last part of `TestABacklogOfSendsDrainsOverASlowLink` is expected to fail.

**Other writes fail while the senders' log crosses.** Sampled every two seconds on real TCP, all 33 failures came in the first 12 s of 40, while the link from the visitors' region, us-east, was full. For the rest, deliveries and their entries failed none. With `--control`, which sends no delivery there, 18 failed in the first 8 s. So any burst of such writes in Europe would do it. Once the direct link stalls, eu-west's traffic is relayed through us-east, and us-west also fetches from there.

Fetched batches have a connection of their own already, though I first guessed otherwise. Relayed ones share the visitors'. The commit "Try relaying bulky batches apart from a region's own calls" (`2f356e19`) moved those of 64 KiB or more to the connection for large messages. In one run each on a crowded host, failures fell from 33 to 21, and from 18 to 6 with `--control`. That is no cure, and its cost behind a cut link was not measured, so it was taken out.

**Tests.** `TestABacklogOfSendsDrainsOverASlowLink` and `TestAFeedsBacklogDrainsOverASlowLink` in `internal/lab/sim`, those in `internal/core/forward/congestion_test.go`, and `events/send_backlog_collapses_a_link.py` and `events/feed_backlog_collapses_a_link.py`.
