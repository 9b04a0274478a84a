# A large read behind a small write was logged in every region

**Found by** a model, testing a request's path.

**It showed as** other users' writes waiting for over a second, elections, and 1,750 MB written to disk, for eight reads of 28 MB.

**Cause.** A read behind a write to a distant home is logged, to keep its place. Its receipt in the lane had the whole reply.

**Fix.** From format 7, the receipt of a read leaves out a reply of 256 KiB or more, which goes only to the reader. If nothing has been sent behind the read, it is read again from the local copy.

**Cost.** If either leader changes while such a reply is on its way, and a later request has been sent, the read gets `TRYAGAIN`. A write's own reply is still logged whole, as its outcome must be known.

**Tests.** `TestALargeReadBehindAWriteGoesOnlyToItsReader`, `TestAReadWhoseReceiptHasNoReplyNeverRunsBehindALaterCall` and `threads/large_read_behind_a_write_stalls_others.py`.

**Still open.** A read inside a write, as in one `MULTI`, is logged as before. Leaving that out would turn a lost response into `UNKNOWN`, and so lose popped elements. `TestTheLargeReplyOfASmallWriteGoesOnlyToItsWriter` is expected to fail.
