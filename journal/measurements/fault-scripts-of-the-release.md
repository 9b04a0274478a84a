# The fault scripts of the release

Models ran all of [`test/faults`](../../test/faults/README.md), and all but `load/` on 1a3eee8e, once each. The host had 32 cores, and ran builds and simulation seeds meanwhile. Each script had about one core, where `run.py` gives it four by default. None showed a lost write or a wrong answer that `failing.txt` does not list.

## The first run

A case is a script, or one of its variants.

| Folder | Cases | Passed | Failed as expected | Failed |
|---|---|---|---|---|
| access | 13 | 13 | | |
| backup, import, restore | 133 | 130 | 2 | 1 |
| clients | 191 | 163 | 26 | 2 |
| copies | 3 | 3 | | |
| events, field, user | 59 | 54 | 1 | 4 |
| folders | 35 | 33 | 2 | |
| guards | 20 | 16 | 2 | 2 |
| handover | 3 | 3 | | |
| homes | 1 | 1 | | |
| links | 17 | 15 | 2 | |
| logs | 18 | 18 | | |
| operator | 103 | 96 | | 7 |
| outside | 3 | 3 | | |
| record | 3 | 3 | | |
| regions | 12 | 12 | | |
| replication | 16 | 16 | | |
| requests | 29 | 28 | | 1 |
| scripts | 2 | 2 | | |
| seeds | 2 | 2 | | |
| storage | 44 | 43 | 1 | |
| tables | 8 | 8 | | |
| threads | 5 | 5 | | |
| upgrade | 7 | 7 | | |
| All but load | 727 | 674 | 36 | 17 |

The 11 cases of `load/` need eight quiet cores, and [ran apart](the-peak-under-faults.md#the-scripts). Seven passed, and `leads_leave_noisy_machines.py` did in one run of two. **The three forms of `node_faults.py` passed in none of seven runs,** and only one of them is listed as failing. The host missed their limits without faults too, so it cannot judge them.

## Later runs

These leave out backup, clients, events, field, import, load, restore and user, which did not run again in full.

| Code | Cases | Passed | Failed as expected | Failed |
|---|---|---|---|---|
| 6e60427c | 131, of 15 folders | 128 | 2 | 1 |
| d4bff4cb | 344, of all 20 other folders | 330 | 7 | 7 |
| b4df48ab, after a fix to splits | The five of those seven that lacked CPU, alone on eight cores, and four scripts of splits, one of them in events | 9 | | |

The other two of the seven were races in the scripts, and passed once those were mended.

## Each failure's cause

### Bugs, now fixed

| Script | Cause |
|---|---|
| `operator/regions_come_and_go.py` | [`verify record` did not start while its first node was down](../bugs/operations/recorder-needs-its-first-node.md). |
| `clients/shuffled_queues_get_errors.py --queues=270 --timeout=2` | A pop that lost an element just before its timeout [gave `TRYAGAIN` in place of nil](../bugs/events/shuffled-queues.md). |

### Scripts that were wrong

No assertion or limit changed.

| Script | Cause | Change |
|---|---|---|
| `operator/two_regions_move_and_return.py`, `two_of_three_regions_move_and_return.py`, `far_region_is_taken_for_silent.py` | Their set-up gave two regions a new cache folder, which now counts as a move and needs an order. | They begin on that folder. All three still fail on the commits before their bugs' fixes, e2dd9b00 and ec180949. |
| `operator/new_pods_need_no_order.py` | It needs a static program, and `run.py` builds a dynamic one. | It builds its own. |
| `links/proxies_hide_dead_connections.py` | It dialled from ports that include the cluster ports, so a node could not listen in 1 start of 46. | It dials from other ports. |
| `operator/no_directory_no_cells.py` | Its clean-up removed the notes' folder while nodes wrote to it. | It and five like it ignore that error. |
| `events/feed_gives_up_on_silent_logs.py` | Its trial was void, with v0.8.0 too. | Deleted. `TestAFeedWaitsForSilentReplicasThatMayHaveItsChanges` takes the same steps. |

### Too little CPU, or a busy disk

These are unchanged.

| Script | On crowded cores | With more room |
|---|---|---|
| `guards/trickled_batch_shuts_others_out.py` | 95 of 2,500 writes ended in `UNKNOWN`. | Passed on eight cores. |
| `guards/wide_deletes_crawl.py` | Up to 3 of 8 requests had no answer in 60 s. | Passed on eight cores. |
| `operator/many_shards_are_ready_late.py` | 128 shards took 27 s or more, where 15 are allowed. | Passed on eight cores. |
| `operator/regions_come_and_go.py` | With 15 nodes, one run had 0.2% refused, where 0.1% is allowed. Another had five answers after more than 1.8 s. | Passed 3 of 3 on eight cores. |
| `requests/read_of_many_expired_keys_stalls_the_shard.py` | Up to eight elections. | Passed on eight cores. |
| `threads/large_read_behind_a_write_stalls_others.py` | An election, or a wait of over 250 ms, in 5 runs of 11. | Passed 16 of 16 on four cores, as v0.8.0 did. |
| `events/bulk_load_outruns_a_feed.py`, `feed_backlog_collapses_a_link.py`, `busy_receivers_under_faults.py` | A load was refused, or a split timed out, beside a build. | Each passed on four cores, and on one without the build. |
| `clients/shuffled_queues_get_errors.py --queues=270 --timeout=2` | After its fix, still refused for overload in 2 runs of 3. | Passed 3 of 3 on four cores. |
| `clients/stop_repeats_a_nameless_pipeline.py` | A stop outlasted the script's 40 s. The cause is inferred. | Passed twice. On four cores the stop took 15.5 s. |
| `restore/restored_folders_keep_an_erased_users_sent_values.py` | A purge took 13 s on the shared disk, and the next waits 100 times that. | Passed with its folders in memory. |

### Not explained

`operator/second_upgrade_waits_for_folders.py` once failed to build v0.5.0, and the compiler's message was not kept. It then built and passed four times in a row. A failed build now shows its message.

## What the run changed in the runner

- Scripts have no network, so those of v0.5.0 and older could not fetch the release of Raft that they build with. `run.py` now fetches it first. With an empty module cache, one such script failed before that change, and passed after it.
- A line of `failing.txt` stood for all variants of its script, and so hid that `links/restart_needs_the_name_servers.py --nodes` must pass. It now stands for one.
- `clients/go_redis_async_writes_are_reordered.py --polling` was listed as failing, but was no variant, and never ran. It fails as expected.
- Two listed scripts lacked `iptables`, and counted as expected failures. A void trial or a missing program now fails the run.
- `clients/idle_client_meets_moved_leads.py --equal` was listed, but passed five times of five. `--equal --held` shows its trap.
- A reply that was cut short could pass for another, such as `:248` for `:24`. It now counts as a broken connection.

Every test that the [open bugs](../../docs/contributing/open-bugs.md) name exists, and every line of `failing.txt` has a row there, or among the expected failures or the clients' traps.

Nobody has checked which of the passing scripts a Go test repeats.
