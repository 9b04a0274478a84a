# One large send stopped all payments to a user

A model found it, testing sends and feeds, with `test/faults/events/slow_link_blocks_later_sends.py`. A sent `COPY` of 5 MB was too large for the links. It neither ran nor failed, and the shard's later sends to that user waited behind it.

**Cause.** Only an error of the command itself counted as a failure. A refusal of the write was repeated for ever.

**Fix.** The relay [gives up](slow-link-stops-all-feeds.md) on a send that is refused for its size when it goes alone. It has the receiver record the failure in its place, under the same number. So a send either runs or fails, even if an earlier attempt ended in doubt. A record of over 64 KiB is abridged, as it has to cross the same link. Status names the receiver.

A few shards that were down could also take all of a relay's memory for sends. Each shard now keeps a share of its own.

**Cost.** A large send fails if its link stays slow for ten seconds, though it might have run later.

**Test.** `TestASendThatIsTooLargeForItsLinkFails` in the simulation.
