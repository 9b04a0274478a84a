# An import deleted its copies when the source came back empty

**Found by** a model, while fixing the import.

**How it showed.** After a restart without data, or with another server at the same address, a resumed import deleted all that it had copied.

**Cause.** A server was known by its address alone.

**Fix.** The state has the source's present process and replication ids, and for each an offset beyond which nothing has been copied. A server goes on from them if it has one of the ids, or took over from one at that offset or later. Any other is first only read, and the import stops if a single copy differs from it. Once a copy has been deleted or has expired, so does a key that it does not know, as that may be the same one. `--accept-restart` is the operator's word that the server has kept its data. Every write over a copy first waits for a survey that finds the source unchanged. So does every other write, if the source has a replica or a copy has gone.

**Cost.** A following import lags by up to 200 ms more, and asks the source for `INFO` five times a second. With the guards, it follows about 24,000 changed keys a second, where v0.7.0 did 110,000. On three busy cores, the first copy of 200,000 keys ran at 45,000 a second from a primary with a replica, and 60,000 from a lone one, in one run of each. A source that restarts with its data and is then written to needs the operator's word, unless it had a replica and saved a snapshot as it stopped. So does a failover that loses a write.

**Tests.** `TestAnImportTouchesOnlyItsOwn`, `TestAnImportUndoesNoChangeToItsCopies`, `TestAnImportNeverFollowsItsSourceBack` and `TestALedgerKnowsOnlyAServerThatHasAllItHasCopied`.

**What did not work.** A model that tested the first fix broke it twice. That judged the server only after a walk that wrote, so keys which the application had made anew replaced their copies (`test/faults/import/emptied_source_overwrites_the_copies.py`). And it compared the loss with half of an average primary, so a small one was never protected (`emptied_small_primary_deletes_the_copies.py`).

Another broke the second fix. A server with an append-only file does not tell that it began empty, and keys that were made anew counted as kept (`emptied_aof_source_overwrites_the_copies.py`). Letting full batches skip the pause before a survey made following no faster, in one run.

The third fix counted only missing keys as lost, so it failed once the application had made every key anew. No count can tell that from a restart after which every key has changed.

The fourth believed the number of keys loaded by itself, though those may have been others (`other_keys_snapshot_passes_for_the_data.py`).

The fifth trusted a server's earlier replication id. A primary with a replica writes that into its snapshot, so one that restarted on an old snapshot passed for the same (`old_snapshot_of_a_replicated_source_deletes_the_copies.py`).

The sixth stopped only if most copies differed, so it followed a source back to any snapshot in which most keys were the same. No share of the keys is small enough to lose, and all such counts are gone.

The seventh judged each primary of a cluster by its own history. A model that tested it let `valkey-cli --cluster fix` give a dead primary's slots to the others, and the import deleted those copies (`import_deletes_a_dead_primarys_copies.py`). Now every key is read first if any earlier primary has no successor, and an offset vouches only for a successor with the same slots. A primary that was emptied on purpose looks the same, so an import needs the operator's word after that too, if the source is being written to.

Counting primaries missed one that came and went between two runs (`resumed_import_deletes_an_added_primarys_copies.py`). A resumed import now reads first if any primary's slots, epoch or count of `MIGRATE` commands has changed. Within a run it at first relied on its surveys to see such a primary, so that it could follow a busy cluster through a resharding. But a run that is suspended makes none (that script's `--suspended`, `TestARunNoticesAPrimaryThatCameAndWentBetweenItsSurveys`). Now each survey is judged as a resumed run's is. The cost is that resharding a source that is being written to needs `--accept-restart`.

Comparing expiries to the millisecond made every expiring key of Redis 6 differ (`redis6_expiries_pass_for_lost_data.py`). They now get the same allowance as in the comparison.

The seventh also noted only deletions, as a key that has expired would do so in any snapshot. But an older snapshot may have it without that expiry (`import_revives_a_key_that_was_made_to_expire.py`).

It also knew a Homestead by its fingerprint, which a new founding keeps (`refounded_source_deletes_the_copies.py`). Now each survey passes a session token to every shard, and `BADTOKEN` makes the source another server. At first the state file lacked the token, so a resumed import deleted the copies that a restored source lacked (`resumed_import_trusts_a_refounded_source.py`). Now the token is the source's id. `TestAHomesteadThatRefusesItsTokenIsAnotherServer` and `TestAnImportKnowsItsSource` show these two.

That survey at first read a random key, which shut out users with patterns again. `user_with_patterns_cannot_import.py` showed it.
