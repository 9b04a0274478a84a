# The scripts of the fixed losses, three times each

Each loss or wrong answer that was fixed after v0.8.0 has a script in [`test/faults`](../../test/faults/README.md). All were run on d078e58c, by a model that had written none of the fixes. They ran on two cores each, which they shared with other scripts, on a host with a load of about 50.

    sudo test/faults/run.py --cores 2 --times 3 PATTERN

| The fix | Script | Runs |
|---|---|---|
| A given-up erasure hides no later write | `backup/given_up_erasure_hides_a_user.py`, `backup/second_copy_hides_an_erasure.py` | 3 of 3 each |
| A new note gets a random id | `folders/flipped_bit_in_a_note_lets_a_snapshot_pass.py --first-boot --port --cleared` | 3 of 3 |
| No redirect for clients that await their pipelines | `clients/slow_link_ends_a_pipelines_redirect.py`, `clients/busy_rueidis_is_sent_to_a_stopped_node.py` | 3 of 3 each |
| | `clients/go_redis_async_writes_are_reordered.py` | One void, and then 3 of 3 |
| Another cluster's backup only adds users | `restore/catch_up_voids_a_live_once_reply.py`, `restore/equal_erasure_dates_revive_a_user.py` | 3 of 3 each |
| A resumed group that is missing gets `GAP` | `events/versions_fall_without_a_gap.py` | 3 of 3 |
| ioredis sends through `FCALL` | `clients/ioredis_prefix_misses_a_send.py` | 3 of 3 |
| Each survey of an import is judged alike | `import/resumed_import_deletes_an_added_primarys_copies.py --suspended` | 3 of 3 |
| A folder is a bucket only with its marker | `storage/start_without_the_share.py`, `storage/share_behind_a_link_passes_for_lost_objects.py --stacked` | 3 of 3 each |
| No send for 2 s after an erasure | `events/skewed_send_revives_an_erased_user.py` | 3 of 3 |
| A backup needs a key or `--no-encrypt` | `guards/backup_by_command_is_in_the_clear.py` | 3 of 3 |
| A whole restore needs an unused cluster | `restore/emptied_cluster_behind_a_gateway_keeps_its_ids.py` | 3 of 3 |
| Status reports objects in the clear | `storage/older_bucket_waits_for_its_marker.py` | 3 of 3 |
| `export --at end` never resumes | `import/resumed_export_at_end_mixes_two_moments.py` | 3 of 3 |
| A promotion is stored before an import's first write | `import/empty_import_forgets_a_promotion.py` | 3 of 3 |
| rueidis gets `UNKNOWN` for a refused `EVAL_RO` | `clients/rueidis_resends_a_keyless_read.py` | 3 of 3 |

The last three had been found only by reading. Their scripts are new, and v0.8.0 fails each: 200 became 230, an import exited with 0 and none of 50 orders, and 5 of 561 reads saw the write behind them.

**The void run** ended before it had judged any write, as a restarted node did not get two leads back within 60 s. Leads keep off a machine that stalls, and its cores were then shared with builds. That is a guess, since its logs were not kept.

**v0.7.0's folders** needed no new test. `TestAnUpgradeFromTheOlderReleaseIsNotFinishedUnaskedAndTakesAStop` has that release's own program write them, and opens them in place with no order. `TestFoldersOfEarlierVersionsOpen` reads its saved ones back whole.
