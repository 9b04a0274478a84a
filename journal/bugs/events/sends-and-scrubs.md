# Faults in sends and in a feed's erasure

All were found by reading. Their tests are in `internal/redis/command`.

**A script's send went out without its debit.** Only a `MULTI` with `HS.SEND` among its own commands was made atomic. A script that sent and then failed kept its send, as a script's error undoes nothing. So did one that followed a failed `DECRBY` in a `MULTI`. Both created money. A program that has sent is now undone by any error that it went on from. Making every script atomic would break Valkey's rule for those that never send. An error that a script catches with `pcall` is its own affair.

**Erased values came back.** A step of a scrub compared the entries that it had read with a count that was already cut to 10,000. So it took the first 10,000 for the whole stream, and deleted the row that hid the user's values. Readers then got all the later ones again, until `RETAIN`. The only test had 2,400 entries.

**A scrub had no deadline.** It took one step a second, which is 15 hours for a day of 6,000 entries a second, and the purge's 24 hours began only then. It now goes on without a pause whenever that pace would end over an hour after the erasure. An erasure may wait for one scrub and then need its own, so the longest rest between purges fell from 12 hours to 10. Always going at full speed would keep a stream with frequent erasures busy for good.

**Sends could multiply without end.** A sent script could send itself twice. That fills every disk, and removing its user does not stop it. A limit on depth still allows thousands to that power, so a sent script may send only plain commands.

**Slow scripts held their receiver.** A delivery ran up to 1,024 sends in one write, until the call's deadline made it void. It now stops at the first send that ends after 25 ms, and keeps what it has done. A limit on the number of scripts would have held a busy seller to a few for each round trip.
