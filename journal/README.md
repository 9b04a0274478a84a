# The journal

There is a file for each design decision, measurement, review and bug, with what failed and the wrong guesses. [Leads](leads.md) lists what is suspected and not yet shown.

This index is generated from the files' titles, by `go test ./test/manual -update`.

## Decisions

- [A busy receiver delays only itself](decisions/a-busy-receiver.md)
- [An emulated disk for each node](decisions/a-disk-for-each-node.md)
- [A floor for the running format](decisions/a-floor-for-formats.md)
- [Adding and removing regions](decisions/adding-and-removing-regions.md)
- [Admission by cost](decisions/admission-by-cost.md)
- [Admission: one window at the socket](decisions/admission.md)
- [Another cluster's backup only adds users](decisions/another-clusters-backup-only-adds.md)
- [The audit trail](decisions/audit-trail.md)
- [One journal for a process's backups](decisions/backup-journals.md)
- [Backups without a stop](decisions/backups.md)
- [Disks that fail as real ones do](decisions/bad-disks.md)
- [Bad links, slow partners, and a write's tail](decisions/bad-links-and-slow-partners.md)
- [Batching: in rounds that a region's nodes share](decisions/batching.md)
- [Huge pages, and a profile-guided build](decisions/build-and-pages.md)
- [Where the written bytes go](decisions/bytes-on-disk.md)
- [How a node reads and writes clients' sockets](decisions/client-sockets.md)
- [Clocks that are wrong, or stop](decisions/clocks.md)
- [Sending cluster clients straight to leaders](decisions/cluster-port.md)
- [Cold data: who waits for the disk](decisions/cold-data.md)
- [Reading old orders: the page cache first](decisions/cold-reads.md)
- [How collections are stored](decisions/collection-layout.md)
- [Compressing an order](decisions/compressing-orders.md)
- [A connection's order, across delays and detours](decisions/connection-order.md)
- [Copies by files](decisions/copies-by-files.md)
- [Copies that finish](decisions/copies.md)
- [What a frame costs](decisions/cost-of-a-frame.md)
- [Counting keys](decisions/counting-keys.md)
- [Damaged logs: a hole costs the entries in it](decisions/damaged-logs.md)
- [A damaged store](decisions/damaged-stores.md)
- [Dear calls: try briefly, then take turns in the background](decisions/dear-calls.md)
- [Where the directory lives, and what stops a cell being founded twice](decisions/directory.md)
- [Discarding: never two members at once](decisions/discarding.md)
- [Sending clients on from a drained node](decisions/drained-nodes.md)
- [Asking for consent before the lease ends](decisions/early-canvass.md)
- [Shipping beside the home's commit](decisions/early-shipping.md)
- [Epochs and orders: what an old disk can bring back](decisions/epochs-and-orders.md)
- [Erasing a user](decisions/erasure.md)
- [Erasures: every step that destroys something durable](decisions/erasures.md)
- [Sends and feeds](decisions/events.md)
- [Every way in](decisions/every-way-in.md)
- [Fields that expire](decisions/expiring-fields.md)
- [The fault model in the simulation](decisions/fault-model-in-simulation.md)
- [The format rises on an order](decisions/finishing-an-upgrade.md)
- [A first write to a key that names no region](decisions/first-writes.md)
- [A follower's backlog](decisions/followers-backlog.md)
- [Forgetful disks: a floor and a generation, not a new member](decisions/forgetful-disks.md)
- [One format for the cluster, which rises by itself](decisions/formats.md)
- [Forwarded writes: the lane says how they ended](decisions/forwarding.md)
- [Founding is an order](decisions/founding.md)
- [Disks that fill together](decisions/full-disks.md)
- [Giving up headers](decisions/giving-up-headers.md)
- [A handover that readers do not notice](decisions/handovers.md)
- [Provide the heap's pages before a reactor touches them](decisions/heap-pages-ahead.md)
- [Making long histories checkable](decisions/history-checking.md)
- [History in files](decisions/history-files.md)
- [History in a bucket](decisions/history-in-a-bucket.md)
- [What stays in memory, and how the rest is read](decisions/hot-and-cold-reads.md)
- [Hot data in tables outside the heap](decisions/hot-table.md)
- [Importing from a source that is in use](decisions/import.md)
- [Input that waits for the beat](decisions/input-that-waits-for-the-beat.md)
- [What twelve copies pay to keep a write](decisions/keeping-a-write.md)
- [Manifests for Kubernetes](decisions/kubernetes.md)
- [Large writes: a connection for leases, and a probe before ordering](decisions/large-writes.md)
- [Layers under the commands](decisions/layers-of-the-commands.md)
- [Leads avoid machines that stall](decisions/leads-avoid-stalls.md)
- [Leads follow load](decisions/leads-follow-load.md)
- [Leads leave machines that are full](decisions/leads-leave-full-machines.md)
- [Leads that flap](decisions/leads-that-flap.md)
- [Credentials that change while a node runs](decisions/live-credentials.md)
- [Checking every answer at 1.5 million operations a second](decisions/load-generator.md)
- [Who waits for a write to the disk](decisions/log-writes.md)
- [Lost disks in the simulation](decisions/lost-disks-in-simulation.md)
- [Lua scripts](decisions/lua.md)
- [Rewriting the manual](decisions/manual.md)
- [When no copy covers every lane](decisions/merging.md)
- [A missing group always resumes with a gap](decisions/missing-groups.md)
- [Model checking: three small models, bounded by faults](decisions/model-checking.md)
- [When to move a traveller's home](decisions/moving-homes.md)
- [Peers need no name server](decisions/name-servers.md)
- [Preparing the log's next segment](decisions/next-segment.md)
- [Giving no client a cause to resend](decisions/no-cause-to-resend.md)
- [Clients that await their pipelines are not redirected](decisions/no-redirect-for-pipelines.md)
- [The node's log: segments, not Pebble](decisions/node-log.md)
- [The log's thread writes the machine's note](decisions/note-on-the-logs-thread.md)
- [ONCE ids in files that go by date](decisions/once-files.md)
- [One round a beat, of four frames](decisions/one-round-a-beat.md)
- [Sharing out open files](decisions/open-files.md)
- [Orders that change, and big sellers](decisions/orders-that-change.md)
- [Overload: a window, not a rate](decisions/overload.md)
- [Pacing a flood](decisions/pacing-a-flood.md)
- [Upkeep has a pace of its own](decisions/pacing-upkeep.md)
- [Packet loss between regions](decisions/packet-loss.md)
- [Packs](decisions/packs.md)
- [The parts of a connection](decisions/parts-of-a-connection.md)
- [Reads that are passed on](decisions/passed-on-reads.md)
- [A write costs its change](decisions/patches.md)
- [What nobody waits for shares a frame, a sync or a wake-up](decisions/patient-messages.md)
- [What the slowest writes wait for, and why reactors are not pinned](decisions/pinning.md)
- [Plain reads](decisions/plain-reads.md)
- [One window for the whole process](decisions/process-window.md)
- [Pub/sub across regions](decisions/pubsub.md)
- [Quiescent replicas](decisions/quiescence.md)
- [A reactor for each core](decisions/reactors.md)
- [Recycle the buffers that entries lie in](decisions/recycled-buffers.md)
- [A redirected request keeps its place](decisions/redirects-keep-their-place.md)
- [One record for a call, and waits that events end](decisions/request-path.md)
- [Restoring a large user in parts](decisions/restoring-in-parts.md)
- [Folders up to format 5 open only through a restore in place](decisions/restoring-in-place.md)
- [Returns](decisions/returns.md)
- [Revoking a removed member](decisions/revocation.md)
- [Rounds on a grid, and hedged commits](decisions/rounds.md)
- [What it costs to save](decisions/saving.md)
- [Finding a hot user or a slow command](decisions/seeing-inside.md)
- [Serving connections together](decisions/serving-connections-together.md)
- [When a connection sheds load](decisions/shedding.md)
- [Short queues in a flood](decisions/short-queues-in-a-flood.md)
- [A shrunken collection moves to new keys](decisions/shrunken-collections.md)
- [Sick leaders: one comparison, by the same measure on every member](decisions/sick-leaders.md)
- [Silent holders: serve a confirmed write, or wait](decisions/silent-holders.md)
- [What the simulation found](decisions/simulation.md)
- [Splitting shards](decisions/splitting-shards.md)
- [Staged copies](decisions/staged-copies.md)
- [Staged rebuilds](decisions/staged-rebuilds.md)
- [Work that is done aside, and used afterwards](decisions/stale-work.md)
- [What a start needs, and what a process must outlive](decisions/starting-and-upgrading.md)
- [A node whose host takes its time](decisions/starved-nodes.md)
- [A status that says what to do](decisions/status-advice.md)
- [Status for troubles that leave every node ready](decisions/status-warnings.md)
- [What stock clients do with our errors](decisions/stock-retries.md)
- [One stream of final entries](decisions/stream.md)
- [Streams and blocking reads](decisions/streams-and-blocking.md)
- [A node's threads](decisions/threads.md)
- [Timers and thresholds](decisions/timers.md)
- [Splitting the wait of the slowest writes](decisions/tracing-whole-writes.md)
- [Twins: one holder for each name](decisions/twins.md)
- [Give caches half of a large machine](decisions/warm-followers.md)
- [Warnings that stood in for a safe default](decisions/warnings-and-defaults.md)
- [A `WATCH` is kept in its cell](decisions/watches-in-their-cell.md)
- [Wait where two histories look alike, and count a folder only where it last served](decisions/where-a-folder-counts.md)
- [Three full replicas, not two and a witness](decisions/witness.md)
- [Backups and restores on the nodes](decisions/work-on-the-nodes.md)
- [A write-back layer in front of Pebble](decisions/write-back-store.md)

## Measurements

- [What fills a node's memory and files in the shop](measurements/a-nodes-memory.md)
- [The baseline, timed against later versions](measurements/baseline.md)
- [What a request costs between its socket and the log](measurements/cost-of-a-request.md)
- [What a write and a round cost](measurements/cost-of-a-write.md)
- [What the fixes cost](measurements/cost-of-the-fixes.md)
- [Figures of v0.4.0 to v0.8.0](measurements/earlier-releases.md)
- [Figures of the first design](measurements/early-figures.md)
- [The first design on separate machines](measurements/early-scale.md)
- [The fault scripts of the release](measurements/fault-scripts-of-the-release.md)
- [Cutting a flat profile](measurements/flat-profile.md)
- [Leave the kernel's scheduling alone](measurements/kernel-scheduling.md)
- [Removing each rule](measurements/mutations.md)
- [One channel with many subscribers](measurements/one-channel-many-subscribers.md)
- [One request at a time](measurements/one-request-at-a-time.md)
- [Measuring the real job](measurements/order-history.md)
- [Orders, with twenty times more data than memory](measurements/orders-beside-kvrocks.md)
- [The redesigned node beside v0.6.0](measurements/redesign-beside-v0.6.0.md)
- [The roofline of the write path](measurements/roofline.md)
- [Many small nodes, or fewer large ones](measurements/scale.md)
- [The release's fresh seeds](measurements/seeds-of-the-release.md)
- [Fresh seeds find the losses without the fixes to folders](measurements/seeds-without-the-fixes-to-folders.md)
- [Where the CPU and the p99 went](measurements/speed.md)
- [The peak under faults, on one host](measurements/the-peak-under-faults.md)
- [The release's figures beside its targets](measurements/the-release.md)
- [The shop, the reference and Valkey after the second round of speed work](measurements/the-shop-and-its-peers.md)
- [The shop beside v0.8.0](measurements/the-shop-beside-v0.8.0.md)
- [The shop's account: v0.8.0, now and the floor](measurements/the-shops-account.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [The whole load on separate machines](measurements/whole-load.md)
- [The write tail after a bulk load](measurements/write-tail.md)

## Reviews

- [The audit trail, pub/sub and the carts' commands, against what was asked](reviews/adopters-gaps.md)
- [Does verify catch a broken build?](reviews/broken-builds.md)
- [The scripts of the fixed losses, three times each](reviews/fault-scripts-of-the-fixed-losses.md)
- [Tests that failed on a busy host](reviews/flaky-tests.md)
- [A second checker that shares no code](reviews/independent-check.md)
- [A second reading of the last changes to leads and to the pace](reviews/leads-and-the-pace.md)
- [A second reading of the tests that were made less strict](reviews/loosened-tests.md)
- [A test of quick handovers, recycled buffers and their neighbours](reviews/quick-handovers-and-recycled-buffers.md)
- [Quiescence, backup journals and followers' applying, tried on real nodes](reviews/quiescence-journals-and-followers.md)
- [A review of the tests that were changed](reviews/review-of-changed-tests.md)
- [Trying to lose a write through copies, founding and drafts](reviews/review-of-copies-and-founding.md)
- [A second reading of the tests that changed after v0.7.0](reviews/review-of-tests-changed-since-v0.7.0.md)
- [A second reading of the tests that changed since v0.8.0](reviews/review-of-tests-changed-since-v0.8.0.md)
- [Review of the fixes of lost writes after v0.8.0](reviews/review-of-the-fixes-after-v0.8.0.md)
- [A tester's check of the speed work, splits, pub/sub and fields that expire](reviews/review-of-the-speed-work-and-new-features.md)
- [A review of the write path](reviews/review-of-the-write-path.md)
- [Trying to get a wrong answer from the tiers, plain reads, saving and bulk loads](reviews/review-of-tiers-and-reads.md)
- [A newcomer's walk through the shorter manual](reviews/shorter-manual.md)
- [Splits, expiring fields, pub/sub and the audit trail, on real nodes](reviews/splits-fields-and-pubsub.md)
- [Trying the two-tier store](reviews/store-review.md)
- [A second reading of the tests that changed for the release](reviews/tests-changed-for-the-release.md)
- [The final check](reviews/the-final-check.md)
- [A second reading of two fixes around handovers, and a test of their neighbours](reviews/two-fixes-around-handovers.md)
- [Three fault scripts had stopped reaching their faults](reviews/void-fault-scripts.md)
- [Watches, shared waits, splits and restores, tried on real nodes](reviews/watches-splits-and-restores.md)
- [Splitting shards, and speed work, that did not land](reviews/work-that-did-not-land.md)

## Bugs: backups

- [`SCAN` and status took no notice of a fenced user](bugs/backups/a-fence-is-unseen.md)
- [A huge collection filled the node that restored it](bugs/backups/a-huge-collection-filled-a-node.md)
- [Another cluster's erasure hid a user from this one's backups](bugs/backups/another-clusters-erasure-hides-a-user.md)
- [A backup copied a value that one replica had lost](bugs/backups/backup-copies-a-lost-value.md)
- [`backup create` ended amid writes without a date](bugs/backups/backup-ended-amid-undated-writes.md)
- [Two ways for a backup to forget an erasure](bugs/backups/backup-forgets-an-erasure.md)
- [A following backup did not name an added region](bugs/backups/backup-misses-an-added-region.md)
- [Bug: after an order, the backup stalled for good](bugs/backups/backup-stalls-after-an-order.md)
- [The backup's work never returned to its region](bugs/backups/backup-stays-in-the-wrong-region.md)
- [Backups and restores trusted one node's clock](bugs/backups/backup-trusts-one-clock.md)
- [Clients that came before a whole restore had ended](bugs/backups/clients-meet-a-whole-restore.md)
- [Nobody checked the journal of a writer that had died](bugs/backups/dead-writers-journal-is-unchecked.md)
- [With full disks, a backup stopped adding changes](bugs/backups/failed-copy-stops-the-backup.md)
- [A fast region's last writes were left out of a backup's moment](bugs/backups/fast-region-is-left-out-of-a-backup.md)
- [A restore's fence took every gateway out of its Service](bugs/backups/fence-makes-gateways-unready.md)
- [A running gateway made restored nodes erase their backup](bugs/backups/gateway-erases-a-restore.md)
- [An erasure that was given up hid a user's later writes](bugs/backups/given-up-erasure-hides-a-user.md)
- [A restore that was given up erased new writes, or left its note](bugs/backups/given-up-restore-erases-new-writes.md)
- [After `HS.FENCE OFF`, each half-written user needed a restore of their own](bugs/backups/given-up-restore-strands-users.md)
- [Clients could read a user who was half restored](bugs/backups/half-restored-user-is-read.md)
- [A restore's abandoned write undid later ones](bugs/backups/late-restore-write-undoes-later-writes.md)
- [A step that came too late left its user unfenced](bugs/backups/late-step-leaves-a-user-unfenced.md)
- [A user with long names could not be restored](bugs/backups/long-names-cannot-be-replaced.md)
- [A backup that had lost an object stepped back in time](bugs/backups/lost-object-passes-verify.md)
- [`--match` hid that a cluster was half restored](bugs/backups/match-hides-an-unfinished-restore.md)
- [After a replica had moved, status called a sound backup failing](bugs/backups/moved-replica-fails-the-backup.md)
- [An old backup brings back a user who was erased after its end](bugs/backups/old-backup-revives-an-erased-user.md)
- [A whole restore succeeded though its writes had been given up](bugs/backups/order-amid-a-whole-restore.md)
- [An order gave up a backup that had just been restored](bugs/backups/order-passes-over-a-restore.md)
- [Two runs of one restore got in each other's way](bugs/backups/overlapping-restores.md)
- [A paused restore overwrote later writes](bugs/backups/paused-restore-overwrites-writes.md)
- [Pruning kept a killed writer's journal for a day](bugs/backups/prune-keeps-a-killed-writers-journal.md)
- [Pruning stuck where deleting a missing object gives 404](bugs/backups/pruning-sticks-on-google.md)
- [Pruning deleted the moment that a restore was reading](bugs/backups/pruning-stops-a-long-restore.md)
- [Pruning deleted the last moment that all shards had](bugs/backups/pruning-takes-the-latest-moment.md)
- [`--replace` passed over users whose keys had all expired](bugs/backups/replace-passes-over-expired-keys.md)
- [A restart dropped the changes that were kept for a stalled backup](bugs/backups/restart-drops-a-stalled-backups-log.md)
- [Bug: a restore went on where nothing guarded it](bugs/backups/restore-amid-an-upgrade.md)
- [Bug: a restore forgot the homes of a removed region's users](bugs/backups/restore-forgets-a-removed-regions-users.md)
- [A whole restore into an emptied cluster dropped sends](bugs/backups/restore-into-an-emptied-cluster.md)
- [A restore kept to a home that was cut off](bugs/backups/restore-keeps-to-a-cut-off-home.md)
- [A restore died with the only node that it knew](bugs/backups/restore-knows-one-node.md)
- [A whole restore lost homes and pins](bugs/backups/restore-loses-homes-and-pins.md)
- [A backup with a feed could not be restored into v0.7.0](bugs/backups/restore-of-a-feed-amid-an-upgrade.md)
- [RESTORE refused a stream within its stated limit](bugs/backups/restore-of-many-stream-entries.md)
- [Over a slow link, a restore deleted a user and could not write them](bugs/backups/restore-over-a-slow-link.md)
- [A whole restore served an erased user's replies again](bugs/backups/restore-revives-erased-replies.md)
- [A backup that was restored on spare hosts joined the real cluster](bugs/backups/restored-copy-joins-its-original.md)
- [Restored folders kept the values that were sent to an erased user](bugs/backups/restored-folders-keep-sent-values.md)
- [A restored send outlasted its receiver's erasure](bugs/backups/restored-send-outlasts-an-erasure.md)
- [Restoring one user undid a debit, and not its credit](bugs/backups/restoring-one-user-undoes-a-debit.md)
- [A resumed restore or export kept a user who was erased meanwhile](bugs/backups/resumed-restore-keeps-an-erased-user.md)
- [A resumed whole restore left a user fenced](bugs/backups/resumed-restore-leaves-a-fence.md)
- [A resumed restore read another state](bugs/backups/resumed-restore-read-another-state.md)
- [A second erasure kept a user from a catch-up](bugs/backups/second-erasure-keeps-a-user-from-a-catch-up.md)
- [Tokens outlived a restore, and a removed member](bugs/backups/tokens-outlive-a-restore.md)
- [Two commands had unsafe defaults](bugs/backups/two-unsafe-defaults.md)
- [A write without a date was in every earlier moment](bugs/backups/undated-writes-join-earlier-moments.md)
- [A node without its share took the backup onto its own disk](bugs/backups/unmounted-share-takes-the-backup.md)
- [An upgrade from v0.3.0 ate a backup, or deleted the store](bugs/backups/upgrades-and-backups.md)
- [`backup verify` took pruning for damage](bugs/backups/verify-takes-pruning-for-damage.md)
- [A whole restore took a cluster that had been in use](bugs/backups/whole-restore-into-a-used-cluster.md)
- [A group that was younger than restored folders got no `GAP`](bugs/backups/young-group-misses-restored-folders.md)

## Bugs: buckets

- [A proxy's 404 counted as a missing object](bugs/buckets/a-proxys-404-is-a-missing-object.md)
- [A silent bucket could hang a restore or a copy](bugs/buckets/bucket-calls-without-a-deadline.md)
- [One flipped bit in an encrypted object stalled every sweep of it](bugs/buckets/changed-object-stalled-a-sweep.md)
- [Clones of whole machines deleted the real cluster's history](bugs/buckets/cloned-machines-deleted-the-real-history.md)
- [A failed read let a sweep delete objects that others need](bugs/buckets/failed-reads-let-a-sweep-delete.md)
- [A backup went on after an object had been changed](bugs/buckets/follower-misses-changed-objects.md)
- [Data that was given up lacked what was in the bucket](bugs/buckets/given-up-data-lacked-the-bucket.md)
- [Objects of history could be read and forged](bugs/buckets/history-in-the-clear.md)
- [A missing file of keys, or an unmounted share, passed for lost objects](bugs/buckets/missing-credentials-pass-for-lost-objects.md)
- [A node was ready before it had found its objects missing](bugs/buckets/ready-without-its-objects.md)
- [A node that returns to a former bucket takes itself for a clone](bugs/buckets/return-to-a-former-bucket.md)
- [An unmounted share passed for lost objects](bugs/buckets/share-behind-a-link-passes-for-lost-objects.md)
- [The sweep deleted objects that other folders needed](bugs/buckets/sweep-deleted-other-folders-objects.md)
- [A bucket with versioning kept erased users, and nothing said so](bugs/buckets/versioning-keeps-erased-users.md)

## Bugs: clients

- [A cut-off node keeps and draws cluster clients](bugs/clients/a-cut-off-node-keeps-clients.md)
- [A drain made ioredis run pipelines twice](bugs/clients/a-drain-repeats-ioredis-pipelines.md)
- [A drain skipped connections that waited at a barrier](bugs/clients/a-drain-skipped-waiting-connections.md)
- [A node that nobody answered ran a transaction without its `WATCH`](bugs/clients/a-lone-node-vouched-for-watches.md)
- [A redirect that had been passed was forgotten after 10 s](bugs/clients/a-passed-redirect-was-forgotten.md)
- [A redirect missed input that had come](bugs/clients/a-redirect-missed-input-that-had-come.md)
- [An `EXEC` that was refused after a pause dropped its `WATCH`](bugs/clients/a-refused-exec-dropped-its-watch.md)
- [An `EXEC` that was sent again had no `WATCH`](bugs/clients/a-resent-exec-had-no-watch.md)
- [Another client's `WATCH` used up a lost one](bugs/clients/a-rivals-watch-used-up-a-lost-one.md)
- [A second `WATCH` hid a lost one](bugs/clients/a-second-watch-hid-a-lost-one.md)
- [A stop made the refusal of a parted transaction late](bugs/clients/a-stop-delays-a-parted-transaction.md)
- [A clean stop can deadlock a program with redis-py's asyncio cluster client](bugs/clients/a-stop-freezes-asyncio.md)
- [A clean stop made redis-py's asyncio client write twice, and drop its `WATCH`](bugs/clients/a-stop-repeats-asyncio-writes.md)
- [A clean stop split a pipeline of redis-py, and its `DEL` erased its later writes](bugs/clients/a-stop-splits-a-redis-py-pipeline.md)
- [A clean stop took 105 s under redis-py's bulk loads, and then stalled them for minutes](bugs/clients/a-stop-stalls-redis-py-loaders.md)
- [A clean stop left redis-py's cluster clients with no node to ask](bugs/clients/a-stop-strands-redis-py.md)
- [A `WATCH` was lost, and no node knew](bugs/clients/a-watch-was-lost-unnoticed.md)
- [Bug in a test: asyncio's sender died after a restart](bugs/clients/asyncio-sender-dies.md)
- [The test of asynq waited for a job that asynq had left active](bugs/clients/asynq-keeps-a-job-active.md)
- [A feed's batch could end before its own entries](bugs/clients/batch-ends-before-its-entries.md)
- [A batch over a slow link was refused](bugs/clients/batch-over-a-slow-link.md)
- [A batch with SCANs in it ran several times in redis-py's asyncio client](bugs/clients/batch-with-scans-repeats-in-asyncio.md)
- [Three faults in batches of passed-on reads](bugs/clients/batches-of-passed-on-reads.md)
- [A go-redis pipeline on a slow link runs twice](bugs/clients/buffered-batch-outlasts-the-cutoff.md)
- [BullMQ never finished a job, and `XADD MAXLEN` failed for good](bugs/clients/bullmq-never-finishes-a-job.md)
- [A busy node refused a batch that it should have slowed](bugs/clients/busy-node-refuses-a-batch.md)
- [Some cluster clients keep to a node that is gone](bugs/clients/clients-keep-to-a-dead-node.md)
- [A cluster client's `DEL a b` erased the write behind it](bugs/clients/cluster-clients-lose-their-order.md)
- [Node.js cluster clients waited for other nodes without a deadline](bugs/clients/cluster-port-waits-without-a-deadline.md)
- [A cluster client's scan gave each key once for each node](bugs/clients/cluster-scan-repeats-keys.md)
- [A cut went unnoticed until the next read](bugs/clients/cut-off-batch-goes-unnoticed.md)
- [The batch of a client that was cut off ran over its later writes](bugs/clients/cut-off-batch-runs-late.md)
- [A cut-off batch of dear requests ran over later writes](bugs/clients/cut-off-costly-batch-runs-late.md)
- [A gateway in a cut-off region was ready](bugs/clients/cut-off-gateway-is-ready.md)
- [go-redis was cut off for requests that were no batch](bugs/clients/cutoff-outlives-its-batch.md)
- [Clients that did not read had other users' small writes refused](bugs/clients/deaf-clients-refused-small-writes.md)
- [rueidis's `DoCache` served old values](bugs/clients/docache-serves-old-values.md)
- [The examples of the clients' page failed after the README's commands](bugs/clients/examples-reuse-an-id.md)
- [A node that had just started gave `EXECABORT` for a sound transaction](bugs/clients/execabort-for-a-sound-transaction.md)
- [A frozen disk hung a redis-py batch, which then ran late](bugs/clients/frozen-disk-hangs-a-batch.md)
- [While a node's buffers were full, go-redis sent a pipeline twice](bugs/clients/full-buffers-repeat-a-pipeline.md)
- [Full-duplex go-redis is cut off if its requests are of one size (open)](bugs/clients/full-duplex-writers-are-cut-off.md)
- [A gateway ran a transaction whose WATCH was at a node that it could not hear](bugs/clients/gateway-misses-a-nodes-lost-watch.md)
- [A gateway that was upgraded first told no node of a `WATCH`](bugs/clients/gateway-remembers-an-old-release.md)
- [A gateway stayed with a cluster that its names had left](bugs/clients/gateway-stays-without-name-servers.md)
- [The Go client took `NOSCRIPT` for a write's outcome](bugs/clients/go-client-ends-a-doubt-too-soon.md)
- [The Go client gave up on a node that was opening or full, even if the write had run](bugs/clients/go-client-gives-up.md)
- [The Go client kept to a dead region's gateway](bugs/clients/go-client-keeps-to-a-gateway.md)
- [The Go client misjudged a frozen region, a settled write and closed connections](bugs/clients/go-client-misjudges.md)
- [The Go client never left a cut-off region if its user had patterns](bugs/clients/go-client-with-patterns-stays.md)
- [On their defaults, go-redis and rueidis keep an old slot map](bugs/clients/go-clients-keep-an-old-map.md)
- [go-redis's unawaited writes change places when a lead moves](bugs/clients/go-redis-async-writes-are-reordered.md)
- [With ioredis's `keyPrefix`, a guard tested another key than the write changed](bugs/clients/guard-misses-the-prefix.md)
- [Pipelines that keep halting outlasted a stop](bugs/clients/halting-pipelines-outlast-a-stop.md)
- [An asyncio client that was idle through a restart repeated its next burst](bugs/clients/idle-asyncio-client-repeats-a-burst.md)
- [An idle gateway's first write to each shard ended in `UNKNOWN` after its region had died](bugs/clients/idle-gateway-misses-its-regions-death.md)
- [After a node's stop, an idle ioredis sent two writes to two nodes](bugs/clients/idle-ioredis-gets-two-masters.md)
- [A SIGTERM split the pipeline of a client that had opened with `info`](bugs/clients/info-first-repeats-a-pipeline.md)
- [After a restart, ioredis 5 sent each command to any node](bugs/clients/ioredis-picks-any-replica.md)
- [ioredis was turned from node to node for ever](bugs/clients/ioredis-primary-flips.md)
- [ioredis reorders unawaited writes when its node stops](bugs/clients/ioredis-reorders-at-a-stop.md)
- [An ioredis transaction ran without its `WATCH` at a clean stop](bugs/clients/ioredis-runs-unguarded-at-a-stop.md)
- [A restart reorders iovalkey's unawaited writes](bugs/clients/iovalkey-reorders-at-a-restart.md)
- [A refused `EVAL_RO` without keys could be sent again out of order](bugs/clients/keyless-script-is-resent-by-rueidis.md)
- [Requests behind a `WATCH` and its `EXEC` were answered late](bugs/clients/late-behind-a-watch.md)
- [Unawaited writes changed places when a lead moved twice](bugs/clients/leads-that-move-twice.md)
- [A gateway that had reached no node blamed missing folders](bugs/clients/lone-gateway-blames-folders.md)
- [The first write of a long pipeline landed behind its last](bugs/clients/long-pipeline-forgets-its-redirect.md)
- [A long go-redis pipeline ran up to four times](bugs/clients/long-pipeline-runs-again.md)
- [A process that had just started asked for `finish-upgrade`](bugs/clients/new-process-asks-for-an-upgrade.md)
- [A rolling restart made node-redis store one key's writes out of order](bugs/clients/node-redis-turns-from-a-live-node.md)
- [A restore through an old gateway had no fences](bugs/clients/old-gateway-hides-the-format.md)
- [A user's own repeat was refused after their gateway's upgrade](bugs/clients/old-gateway-seals-a-users-own-repeat.md)
- [A gateway of v0.6.0 gave sessions wrong answers](bugs/clients/old-gateways-and-sessions.md)
- [One client's batch got other users refused](bugs/clients/one-batch-shuts-others-out.md)
- [phpredis crashed at a redirect](bugs/clients/phpredis-crashes-at-a-redirect.md)
- [`NOMOVE` missed the reads behind it](bugs/clients/pipelined-nomove-moves-homes.md)
- [Only the last of a user's pipelined ONCE writes was sent again](bugs/clients/pipelined-once-not-resent.md)
- [A drain or a SIGTERM made stock clients write twice, or drop their `WATCH`](bugs/clients/planned-stops-repeat-writes.md)
- [A `WATCH` that was left in rueidis's pool had every other user's refused](bugs/clients/pooled-watch-strands-rueidis.md)
- [A proxy hid dead connections](bugs/clients/proxies-hide-dead-connections.md)
- [A client that was reading its replies was cut off, and the jobs that it had popped were gone](bugs/clients/reading-client-cut-off.md)
- [Two of the manual's recipes lost data, and it overstated DBSIZE](bugs/clients/recipes-lose-data.md)
- [With no fault, a request was refused as redirected behind later ones](bugs/clients/redirect-came-back-unnoticed.md)
- [redis-py's sum of `DBSIZE` counted every key at each node](bugs/clients/redis-py-counts-keys-thrice.md)
- [rueidis with `ConnLifetime` runs writes twice (open)](bugs/clients/rueidis-lifetime-repeats-writes.md)
- [With `scaleReads`, ioredis read past its own write](bugs/clients/scale-reads-misses-its-write.md)
- [The example shop missed its own write after overlapping requests](bugs/clients/shop-misses-its-write.md)
- [The example shop put back an older cookie](bugs/clients/shop-puts-back-an-older-cookie.md)
- [go-redis with a timeout of 2 s ran a pipeline four times](bugs/clients/short-timeout-repeats-a-pipeline.md)
- [Clients that asked for the slot map could unseat a node](bugs/clients/slot-maps-unseat-a-node.md)
- [A slowed batch ran several times in redis-py's asyncio client](bugs/clients/slowed-batch-repeats-in-asyncio.md)
- [After a lead had moved, a pipeline of go-redis ran twice](bugs/clients/stale-map-makes-a-pipeline-late.md)
- [A client that stalled for 30 s ran its pipeline twice](bugs/clients/stalled-client-repeats-its-pipeline.md)
- [A batch that waited for room heard nothing, and was sent again](bugs/clients/starved-batch-runs-again.md)
- [Status said healthy beside a dead region, a stuck order or a gateway's bad file](bugs/clients/status-misses-gateways-and-changes.md)
- [A SIGTERM still made redis-py write twice, or drop a `WATCH`](bugs/clients/stop-outruns-redis-py.md)
- [A SIGTERM refused a busy iovalkey for two minutes, and still split a slow pipeline](bugs/clients/stop-refuses-older-ioredis.md)
- [A stop split a long batch whose connection had opened with `info`](bugs/clients/stop-splits-a-long-batch-after-info.md)
- [A SIGTERM made redis-rb run a pipeline twice](bugs/clients/stop-splits-a-nameless-pipeline.md)
- [Two nodes waited for each other, slot by slot](bugs/clients/two-nodes-wait-for-each-other.md)
- [A batch that could not be read back ran twice](bugs/clients/unreadable-batch-repeats.md)
- [One `unwatch()` made ioredis's later transactions fail for good](bugs/clients/unwatch-strands-ioredis.md)
- [Commands that run alone restarted a pipeline's time](bugs/clients/waits-restart-a-pipelines-time.md)
- [A `WATCH` of a missing key failed sooner than the manual says](bugs/clients/watch-forgotten-early.md)
- [A transaction committed after its `WATCH` had given an error](bugs/clients/watch-inside-multi.md)
- [`WATCH` of a missing key missed it being created and deleted](bugs/clients/watch-of-missing-key.md)
- [Five more ways to lose a `WATCH`](bugs/clients/watches-that-seeds-unguarded.md)
- [What libraries do that no server can prevent](bugs/clients/what-libraries-do-after-a-crash.md)
- [Withheld bytes could leave behind a later reply](bugs/clients/withheld-bytes-lose-their-place.md)

## Bugs: commands

- [A busy channel never repeated its forwarded writes](bugs/commands/expiries-passed-for-progress.md)
- [Only the command table kept a program in its partition](bugs/commands/keys-outside-the-partition.md)
- [A lost field said "try again" for ever](bugs/commands/lost-field-says-try-again.md)
- [`SPOP` under `ONCE` replied with some members and removed others](bugs/commands/once-ran-twice.md)
- [`HS.MOVE` and `ONCE` stored names of any size](bugs/commands/oversized-names.md)
- [A user's own repeat was refused once they had patterns](bugs/commands/own-repeat-is-sealed.md)
- [Two reads had no bound on their memory](bugs/commands/reads-of-unbounded-size.md)
- [Bug: the `ONCE` id of a renamed key displaced its user's own](bugs/commands/renamed-keys-id-displaces-another.md)
- [A collection that lacked members broke the protocol](bugs/commands/rescued-collection-broke-the-protocol.md)
- [`SRANDMEMBER` gave the same member every time](bugs/commands/same-random-member.md)
- [`SCAN` was refused on an idle cluster after many keys expired](bugs/commands/scan-refused-after-expiry.md)
- [Whole scans missed what was there throughout](bugs/commands/scans-missed-members.md)
- [A new sorted set took fewer members than stated](bugs/commands/sorted-set-limit.md)
- [An approximate trim removed too much after `XSETID`](bugs/commands/trim-after-entries-added-overflows.md)
- [A large trim reached a feed as `set`](bugs/commands/trim-arrives-as-set.md)

## Bugs: erasure

- [A purge counted as done while a reader kept the old tables](bugs/erasure/a-reader-keeps-erased-tables.md)
- [A trickle of entries kept an erased value in the logs](bugs/erasure/a-trickle-delays-the-purge-of-logs.md)
- [Two copies of a user's values outlived their erasure](bugs/erasure/copies-outlive-an-erasure.md)
- [An erasing transaction kept the values that it had read](bugs/erasure/erasing-transaction-kept-values.md)
- [Erasing a bank dropped a table of the other](bugs/erasure/erasure-drops-a-table.md)
- [An erasure in the new cluster cost a restore its sends](bugs/erasure/erasure-in-a-new-cluster-drops-sends.md)
- [`HS.ERASE` stored a name of any size for good](bugs/erasure/erasure-of-a-huge-name.md)
- [Another region's fast clocks widened an erasure's margin](bugs/erasure/fast-region-widens-an-erasures-margin.md)
- [A feed's gap could swallow an erasure](bugs/erasure/feeds-gap-swallows-an-erasure.md)
- [A member erased its shard for a copy with no data](bugs/erasure/forfeit-erased-data.md)
- [Folders that came back after an order were erased](bugs/erasure/given-up-data-was-erased.md)
- [A killed upload kept erased data in the bucket](bugs/erasure/killed-upload-keeps-erased-data.md)
- [Two kinds of leftover file escaped a purge](bugs/erasure/leftovers-escape-a-purge.md)
- [An order undid an erasure in a feed](bugs/erasure/order-undoes-a-feeds-erasure.md)
- [Pacing could keep erased data past a day](bugs/erasure/paced-purge.md)
- [Purges that missed data, and erasures that stopped a shard](bugs/erasure/purges-that-missed-data.md)
- [A restore's repeated erasures went too far](bugs/erasure/repeated-erasures-go-too-far.md)
- [An erasure that was told again hid later writes from a feed](bugs/erasure/retold-erasure-hid-later-writes.md)
- [A script that named another partition erased its own](bugs/erasure/script-erases-its-own-partition.md)
- [A send under way revived an erased receiver](bugs/erasure/send-revives-an-erased-receiver.md)
- [A value that was sent outlasted its receiver's erasure](bugs/erasure/sent-value-outlasts-an-erasure.md)
- [An erasure by a slower clock was dated before the user's last send](bugs/erasure/slow-clock-predates-an-erasure.md)
- [What an erasure misses](bugs/erasure/what-an-erasure-misses.md)

## Bugs: events

- [A replica that stood in for a feed dropped its progress](bugs/events/a-stand-in-dropped-its-progress.md)
- [A backlog of sends or changes collapsed a link](bugs/events/backlog-of-events-collapses-a-link.md)
- [A blocking read in a cut-off region said that nothing came](bugs/events/blocked-read-said-nothing-came.md)
- [A bulk load outran a feed](bugs/events/bulk-load-outruns-a-feed.md)
- [A snapshot that had expired hid a gap](bugs/events/expired-snapshot-hides-a-gap.md)
- [A failed read of a table lost confirmed sends](bugs/events/failed-read-loses-sends.md)
- [A failed command without a key did not undo a send](bugs/events/failed-select-left-a-send.md)
- [A feed crawled after its relay lost a disk](bugs/events/feed-crawls-after-a-lost-disk.md)
- [After an order, a feed dropped all of a shard's later changes](bugs/events/feed-drops-a-lower-history.md)
- [A feed gave up changes that silent replicas still had](bugs/events/feed-gives-up-on-silent-logs.md)
- [A feed was silent after an order that gave up data](bugs/events/feed-silent-after-an-order.md)
- [After many lost replies, Go's `Consume` failed for good](bugs/events/go-consumer-piles-up-pending-changes.md)
- [The Go client's consumer starved its writes](bugs/events/go-consumer-starves-writes.md)
- [A script without keys could not begin with a send](bugs/events/keyless-script-begins-with-a-send.md)
- [A pop at its timeout took the job and ended in `UNKNOWN`](bugs/events/last-pop-is-short-of-time.md)
- [A later waiter with several keys took an earlier one's job](bugs/events/later-waiter-takes-an-earlier-job.md)
- [A long error stopped all payments to a user](bugs/events/long-error-blocks-sends.md)
- [A turn could take calls that had waited through a suspension](bugs/events/mail-outlives-a-suspension.md)
- [A send of medium size blocked later ones](bugs/events/medium-send-blocks-later-sends.md)
- [A new group often got a gap before any change](bugs/events/new-group-gets-a-gap.md)
- [One slow delivery throttled later sends](bugs/events/old-congestion-throttles-sound-sends.md)
- [One write stopped all of a shard's feeds](bugs/events/one-write-stops-all-feeds.md)
- [A refused `HS.FEED DROP` silenced a shard](bugs/events/refused-drop-silences-a-shard.md)
- [A repeated `HS.FEED CREATE` had no snapshot](bugs/events/repeated-create-has-no-snapshot.md)
- [A restarted consumer did not notice that its feed was new](bugs/events/restarted-consumer-misses-a-new-feed.md)
- [A limited user's scan listed keys that they could not read](bugs/events/scan-lists-failed-senders.md)
- [A script could send one that does not compile](bugs/events/script-sends-a-broken-script.md)
- [A scrub held up a feed's readers](bugs/events/scrub-holds-up-a-feeds-readers.md)
- [Faults in sends and in a feed's erasure](bugs/events/sends-and-scrubs.md)
- [`XGROUP SETID 0` did not end a gap](bugs/events/setid-does-not-end-a-gap.md)
- [After a gap, `XGROUP SETID 0` skipped the entries that were left](bugs/events/setid-skips-entries.md)
- [`--at end` could lose a send or its debit](bugs/events/shards-ends-break-a-send.md)
- [A pop with a short timeout took a job 4 s later](bugs/events/short-pop-outlasts-its-timeout.md)
- [Workers that shuffled their queues got errors](bugs/events/shuffled-queues.md)
- [One large send stopped all payments to a user](bugs/events/slow-link-blocks-sends.md)
- [One large key stopped a snapshot](bugs/events/slow-link-stops-a-snapshot.md)
- [One slow link stopped all of a shard's feeds](bugs/events/slow-link-stops-all-feeds.md)
- [A new feed with a snapshot gave a gap at every start](bugs/events/snapshot-feed-gives-endless-gaps.md)
- [A snapshot missed a slow write](bugs/events/snapshot-misses-a-slow-write.md)
- [After a split, a pattern's subscriber got one channel's messages out of order](bugs/events/split-reorders-a-patterns-messages.md)
- [A split transaction sent money without its debit](bugs/events/split-transaction-sends-without-its-debit.md)
- [Stalled subscribers got healthy ones closed](bugs/events/stalled-subscribers-close-the-others.md)
- [A feed that was gone gave nil](bugs/events/vanished-feed-gives-nil.md)
- [A key's version fell, with no gap](bugs/events/versions-fell-without-a-gap.md)
- [Waiters with different keys were served out of order](bugs/events/waiters-served-out-of-order.md)
- [Waiters with several keys were slow, or refused](bugs/events/waiters-with-several-keys.md)
- [A string in place of a user's send errors stopped payments to them](bugs/events/wrong-type-at-send-errors.md)

## Bugs: folders

- [A note that was replaced in its first boot kept its id, so an old snapshot passed](bugs/folders/a-replaced-note-keeps-its-id.md)
- [Status advised a `vouch` that could not work](bugs/folders/advised-vouch-had-no-witness.md)
- [A cluster that returns to all the machines that it has left serves old data](bugs/folders/all-given-up-folders-return.md)
- [A folder passed for the copy that had taken its place](bugs/folders/copied-folder-passes-for-its-original.md)
- [A flipped bit made an old snapshot pass for the latest](bugs/folders/damage-hid-an-old-snapshot.md)
- [Folders that were declared lost halted their region](bugs/folders/declared-folders-halted.md)
- [Without a note, a start on an empty folder let any snapshot pass](bugs/folders/empty-start-cleared-a-snapshot.md)
- [One flipped bit in a machine's note let an old snapshot pass](bugs/folders/flipped-bit-in-a-note.md)
- [One flipped bit in `identity` kept a node down](bugs/folders/flipped-bit-in-identity.md)
- [A repeated `found` started used shards empty, on a folder from amid the founding](bugs/folders/folder-from-amid-a-founding.md)
- [`found` drew a new id beside data](bugs/folders/found-beside-data.md)
- [`found` made an empty cluster while the folders were only out of sight](bugs/folders/found-beside-misplaced-folders.md)
- [`found` did not notice that the first node's file was outdated](bugs/folders/found-misses-an-outdated-file.md)
- [A repeated `found` did nothing after the founder had lost its disk](bugs/folders/founder-lost-its-disk.md)
- [A founder that died early knew nothing of a stand-in](bugs/folders/founder-missed-a-stand-in.md)
- [`found` gave an empty cluster in place of one that had data](bugs/folders/founding-beside-data.md)
- [An interrupted founding of two regions needed `vouch`](bugs/folders/founding-of-two-needs-a-vouch.md)
- [After a power cut, a new cluster waited for folders that never were](bugs/folders/founding-outran-a-region.md)
- [A region that was given up emptied the others, or outranked them](bugs/folders/given-up-region-emptied-the-others.md)
- [One lost disk in each of two regions could need an order](bugs/folders/latecomer-counts-as-forgetful.md)
- [A node could not start beside another user's marks](bugs/folders/marks-of-another-user.md)
- [A `store` or `log` that was missing or foreign was used](bugs/folders/missing-or-foreign-volume.md)
- [Volumes that were not mounted lost confirmed writes](bugs/folders/missing-volumes-lose-writes.md)
- [One container removed another's marks](bugs/folders/neighbour-removes-the-marks.md)
- [A machine's note went missing with the folder that it spoke for](bugs/folders/note-inside-the-folder.md)
- [Old disks that come with their old topology](bugs/folders/old-disks-with-an-old-topology.md)
- [A folder that was given up outranked the history that followed](bugs/folders/old-folder-outranks-a-new-history.md)
- [Folders from before an upgrade served old data beside an empty region](bugs/folders/old-folders-beside-an-empty-region.md)
- [A moved region's old hosts took its names](bugs/folders/old-hosts-take-the-names.md)
- [An erased reply came back after a merge](bugs/folders/older-marker-wins.md)
- [One `found` could found the cluster twice](bugs/folders/one-order-founds-twice.md)
- [A read-only note needed an order, or let snapshots pass](bugs/folders/read-only-note-needs-an-order.md)
- [A readmitted node's old folder passed for its latest](bugs/folders/readmitted-nodes-old-folder.md)
- [A note's volume that was mounted again made the next start need an order](bugs/folders/remounted-note-needs-an-order.md)
- [A folder that had been replaced passed for the last one](bugs/folders/replaced-folder-passes-for-the-last.md)
- [Marks vouch for an old disk whose machine was reverted with its memory](bugs/folders/reverted-memory.md)
- [A bind mount hid a volume that was not mounted](bugs/folders/sandbox-hides-an-unmounted-volume.md)
- [A new release rewrote the folder of a running node](bugs/folders/second-process-rewrites-a-folder.md)
- [Following status only swapped which shards waited](bugs/folders/shards-asked-for-different-folders.md)
- [The simulation's operator never emptied an earlier founding's folders](bugs/folders/simulated-operator-kept-an-earlier-founding.md)
- [Any snapshot from a node's latest run passed for its folder](bugs/folders/snapshots-from-the-latest-run.md)
- [Splits together with orders that give up data](bugs/folders/splits-after-a-loss.md)
- [A stale folder passed for its node's last](bugs/folders/stale-folder-passes-for-the-last.md)
- [A shard that started empty used its old epochs again](bugs/folders/start-empty-reuses-epochs.md)
- [Status offered only `vouch`](bugs/folders/status-offered-only-vouch.md)
- [A store on its own volume was not measured](bugs/folders/store-volume-is-not-measured.md)
- [A second `start-empty` sealed another region's epoch](bugs/folders/two-orders-to-start-empty.md)
- [After a power cut, read-only notes in two regions stopped every region](bugs/folders/two-read-only-notes-stop-every-region.md)
- [Two restarts in a cell count as a restart of its region](bugs/folders/two-restarts-count-as-all.md)
- [The shipped unit did not wait for a node's own volume](bugs/folders/unit-waited-for-the-wrong-mounts.md)
- [A folder that served while its cache was read-only was taken for an old one](bugs/folders/unnoted-folder-is-blamed.md)
- [A volume that was mounted a second late brought deleted keys back](bugs/folders/volume-mounted-late.md)

## Bugs: load

- [A lead that fits nowhere is passed round](bugs/load/a-lead-that-fits-nowhere.md)
- [A new leader handed the lead back to a member that was leaving](bugs/load/a-new-leader-hands-the-lead-to-a-leaver.md)
- [A clean stop had other nodes refuse redis-py's transactions](bugs/load/clean-stop-refuses-transactions.md)
- [Peers' connections stayed paced](bugs/load/connections-stayed-paced.md)
- [A worker's pipeline was cut off behind slow readers, and its popped jobs were gone](bugs/load/cut-off-behind-slow-readers.md)
- [A dead node's leads bunched up on one neighbour](bugs/load/dead-nodes-leads-bunch-up.md)
- [One failed path between two leaders stopped a shard](bugs/load/deaf-leader.md)
- [A deposed leader confirmed a write that its successor did not show](bugs/load/deposed-leader-confirms.md)
- [A flood can move leads](bugs/load/flood-moves-leads.md)
- [A flooded region kept a node without leads](bugs/load/flooded-region-keeps-a-node-without-leads.md)
- [A hot user has writes refused](bugs/load/hot-user-is-refused.md)
- [Idle leads that move put off giving up a header](bugs/load/idle-leads-put-off-giving-up-headers.md)
- [An idle node cost over twice as much](bugs/load/idle-reactor.md)
- [A large read behind a small write was logged in every region](bugs/load/large-read-is-logged-everywhere.md)
- [Large writes were refused on fast links](bugs/load/large-writes-refused-on-fast-links.md)
- [Some answers take over 1.8 s](bugs/load/late-answers.md)
- [The lead bounced off a member that was leaving](bugs/load/lead-bounces-off-a-leaving-member.md)
- [Leads came back all at once to the machine that they had filled](bugs/load/leads-came-back-at-once.md)
- [Leads moved as a common shortage ended](bugs/load/leads-moved-as-a-shortage-ended.md)
- [A long read was sometimes answered after several seconds](bugs/load/long-read-is-answered-late.md)
- [A long read within its limit was refused every time](bugs/load/long-read-never-passes.md)
- [An overloaded node showed no strain as it moved a shard](bugs/load/moved-shard-hid-the-strain.md)
- [An emulated network left datagrams unread for half an hour](bugs/load/muted-for-half-an-hour.md)
- [A new leader fetched the other lanes slowly](bugs/load/new-leader-fetches-slowly.md)
- [A new leader took a slow region to be keeping up](bugs/load/new-leader-forgets-laggards.md)
- [A pause of one reactor could be taken for shorter than it was](bugs/load/one-reactor-stands-still.md)
- [Overloaded followers replace a dead leader a little late](bugs/load/overloaded-failover-is-late.md)
- [Repeats over UDP kept a link full](bugs/load/repeats-keep-a-link-full.md)
- [A node that had just restarted stood still for five seconds](bugs/load/restarted-node-stands-still.md)
- [Slow commits made a takeover begin again](bugs/load/slow-commits-restart-a-takeover.md)
- [A slow leader seemed well, and lost its lane](bugs/load/slow-leader-seemed-well.md)
- [An orderly stop gave another node's client `UNKNOWN`](bugs/load/slow-write-at-a-handover.md)
- [One client's writes at an old primary had another's refused for good](bugs/load/stale-writer-starves-a-slot.md)
- [A move to a tight disk never ended, and held up the rest](bugs/load/stalled-moves.md)
- [A few hung clients kept a node's buffers for good](bugs/load/stalled-writers-keep-the-buffers.md)
- [An overloaded leader that was cut off kept its lead](bugs/load/strained-leader-stays-cut-off.md)
- [A node stood still for 30 ms as its table of descriptors grew](bugs/load/table-of-descriptors-grows.md)
- [A takeover seems to stall on very slow links](bugs/load/takeover-stalls-on-slow-links.md)
- [A change of slot map rested on timers](bugs/load/turns-rested-on-timers.md)

## Bugs: operations

- [Two commands' answers misled an operator](bugs/operations/answers-that-misled-an-operator.md)
- [Changing addresses split the cluster, and old hosts duelled with the new](bugs/operations/changing-addresses.md)
- [Long scripts failed to compile on a crowded host](bugs/operations/compiling-on-a-crowded-host.md)
- [A drain cut off the command that waited for it](bugs/operations/drain-cuts-its-own-command.md)
- [A drain ended when its region lost its disks](bugs/operations/drain-ends-by-itself.md)
- [`nodes drain` exited on one `TRYAGAIN`](bugs/operations/drain-exits-on-tryagain.md)
- [A drain held redis-py's write until it had been sent again](bugs/operations/drain-holds-a-write.md)
- [An empty flag meant its default, and a second replaced the first](bugs/operations/empty-and-repeated-flags.md)
- [A node exited when it was short of files for a moment](bugs/operations/exit-for-want-of-an-eventfd.md)
- [A drain reported failure, and took effect later](bugs/operations/failed-drain-takes-effect.md)
- [The fine print that excused a loss](bugs/operations/fine-print.md)
- [Status was healthy before a replica was back in its zone](bugs/operations/healthy-before-a-replica-is-back.md)
- [`INFO` killed a node that waited for its volume](bugs/operations/info-kills-a-waiting-node.md)
- [One missing claim stopped other pods, and the note's volume was too small](bugs/operations/kubernetes-missing-claim-and-small-note.md)
- [A rollout took a region's quorum, and a new disk left its zone](bugs/operations/kubernetes-rollouts-and-claims.md)
- [`INFO` said `loading:0` while a node was loading](bugs/operations/loading-node-says-it-is-not.md)
- [A new cluster of many shards was ready late](bugs/operations/many-shards-are-ready-late.md)
- [A node exited because its own port was in use](bugs/operations/node-exits-on-its-own-port.md)
- [One failed call made status call a backup failing](bugs/operations/one-failed-call-fails-status.md)
- [A node that never opened its disk was never replaced](bugs/operations/opening-node-is-never-replaced.md)
- [Orders said OK when they did nothing](bugs/operations/orders-say-ok.md)
- [One connection read 1, 2, 1 at a handover](bugs/operations/reads-out-of-order.md)
- [A region was ready while moves to it were refused](bugs/operations/ready-without-its-lane.md)
- [`verify record` did not start while its first node was down](bugs/operations/recorder-needs-its-first-node.md)
- [Bad files that were reloaded, and advice that hid the safe way](bugs/operations/reloads-and-advice.md)
- [Status called a node unreachable that had moved](bugs/operations/status-dials-a-former-address.md)
- [Status and `/readyz` said what was not so](bugs/operations/status-says-what-is-not-so.md)
- [A replaced node held up orders for a minute](bugs/operations/stopped-standby-holds-up-orders.md)
- [Three surprises in containers](bugs/operations/surprises-in-containers.md)
- [A test's server could take a cluster's port, and the simulation ran out of memory](bugs/operations/tests-took-a-reserved-port.md)

## Bugs: regions

- [A region of two recovered from stale folders while one of its own members was silent](bugs/regions/a-region-of-two-lacks-its-witnesses.md)
- [A region that was never added stopped the cluster at its next restart](bugs/regions/cancelled-region.md)
- [Elections kept a region aside that had room again](bugs/regions/elections-keep-a-region-aside.md)
- [A region that was emptied in a dispute voted with its neighbour](bugs/regions/emptied-region-took-a-side.md)
- [A far region was taken for a silent one](bugs/regions/far-region-taken-for-silent.md)
- [A region could be neither added nor removed after a slip](bugs/regions/half-listed-region.md)
- [A region that was still copying counted as a second loss](bugs/regions/new-region-counts-as-a-loss.md)
- [`declare-lost` took a node for the region of the same name](bugs/regions/node-named-like-a-region.md)
- [A removal that only the removed region knew of blocked a takeover](bugs/regions/only-the-removed-region-knows.md)
- [An order to add or remove a region died with the region that took it](bugs/regions/order-dies-with-its-region.md)
- [A region that died as another joined was never taken over](bugs/regions/region-dies-as-another-joins.md)
- [A removal beside drained regions never ended](bugs/regions/removal-beside-drained-regions.md)
- [Regions that were removed or forgotten](bugs/regions/removed-and-forgotten-regions.md)
- [A removed region's users lost their history's place on a second disk](bugs/regions/removed-regions-history-leaves-the-disks.md)
- [A region that returned with a given-up history stopped all the others](bugs/regions/returning-region-stops-the-rest.md)
- [A slow region refused reads once a leader changed or a user moved](bugs/regions/slow-region-refuses-reads.md)
- [After all data was lost, status asked for a region that had been removed](bugs/regions/status-asked-for-a-removed-region.md)
- [Two regions missed their volumes in turn](bugs/regions/two-regions-in-turn.md)
- [Two regions that moved and returned served old data](bugs/regions/two-regions-move-and-return.md)
- [With two regions, one slow node cost a takeover](bugs/regions/two-regions-retake-a-lapsed-lane.md)

## Bugs: replication

- [A former mover's step made a split skip slots](bugs/replication/a-former-movers-step-skipped-slots.md)
- [A call that a stray had held up was overtaken](bugs/replication/a-held-call-was-overtaken.md)
- [`regions add` ended before the region could be a home](bugs/replication/addition-ends-too-soon.md)
- [A bucket's reply that broke off was not asked for again](bugs/replication/broken-reply-is-not-repeated.md)
- [Clocks that are wrong together, or all stop](bugs/replication/clocks-that-stop-or-agree.md)
- [A copy that was loaded in doubt did not hold its writes](bugs/replication/copy-loaded-in-doubt.md)
- [A copy over a lossy link is slow](bugs/replication/copy-over-a-lossy-link.md)
- [A backup could stand still after a second `start-empty`](bugs/replication/cursor-beyond-an-emptied-lane.md)
- [A cut-off home took writes after a handover](bugs/replication/cut-off-home-took-writes.md)
- [A recovery could pass over a disk with an early entry](bugs/replication/early-entry-outrun.md)
- [An empty node crashed as it sent a barrier](bugs/replication/empty-node-sent-a-barrier.md)
- [An entry outlived its handoff, and a new leader waited for one](bugs/replication/entry-outlives-its-handoff.md)
- [Takeovers could outrun a leap](bugs/replication/epochs-beyond-a-leap.md)
- [With two nodes down, the first writes ended in UNKNOWN](bugs/replication/first-writes-without-a-quorum.md)
- [A name's former holder was taken back](bugs/replication/former-holder-taken-back.md)
- [A member of a frozen cell kept its node's bay for nothing](bugs/replication/frozen-cell-keeps-the-bay.md)
- [Copies that filled a link earned more turns on it](bugs/replication/full-links-earned-turns.md)
- [A handover failed the writes that were on their way to another region](bugs/replication/handover-drops-forwarded-writes.md)
- [A member that had only missed a recovery counted as having forgotten](bugs/replication/laggard-was-blamed.md)
- [With two regions dark, a blip stopped the other two](bugs/replication/lapsed-tenure.md)
- [A former owner's late beacons freed a new leader from a lease](bugs/replication/late-beacons-end-an-assumed-grant.md)
- [A cell that was founded a moment late lost its lane](bugs/replication/late-cell-loses-its-lane.md)
- [Several leaps passed for another history](bugs/replication/leaps-passed-for-another-history.md)
- [A learner was promoted without sound, saved data](bugs/replication/learner-without-data.md)
- [After a long cut, two wrong clocks set the date](bugs/replication/long-cut-let-wrong-clocks-prevail.md)
- [A link that turns lossy failed a visitor's write](bugs/replication/lossy-link-fails-a-first-write.md)
- [One move and one dark region stopped all users of the new home](bugs/replication/move-stops-the-new-home.md)
- [Users moved to a region that was far behind](bugs/replication/move-to-a-laggard.md)
- [A move waited for ever for a member that had failed](bugs/replication/move-waited-for-a-dead-member.md)
- [A write to a directory that had moved stopped every replica](bugs/replication/moved-directory-stops-replicas.md)
- [Bug: a new cluster behind a gateway was refused as used](bugs/replication/new-cluster-is-called-used.md)
- [Without any `directory` file, status gave no reason for a wait](bugs/replication/no-directory-no-cells.md)
- [Nothing was rebuilt while one cell lacked a quorum](bugs/replication/no-rebuild-without-the-planner.md)
- [An entry of v0.5.0 outlived its handoff](bugs/replication/old-entry-outlives-its-handoff.md)
- [A region that could not send gave the wrong error, late](bugs/replication/one-way-cut.md)
- [An open connection read older values after an order](bugs/replication/open-connection-went-backward.md)
- [Drafts overwrote confirmed writes after dear calls ran out of time](bugs/replication/orphaned-queue.md)
- [The last copy of a write was in an outranked tail](bugs/replication/outranked-tail.md)
- [A large write that overtook a small one stalled its channel](bugs/replication/overtaken-request-stalls-its-channel.md)
- [A node that resumed ran abandoned writes over later ones](bugs/replication/paused-node-runs-abandoned-writes.md)
- [A random pick passed over new members](bugs/replication/picks-pass-over-new-members.md)
- [A pool read backward, and `WATCH` let a deposit be overwritten](bugs/replication/pool-reads-backward.md)
- [A read passed its connection's write, as that was handed back](bugs/replication/read-passes-a-returned-write.md)
- [A rebuild could drop a promise that was made in doubt](bugs/replication/rebuild-drops-a-promise.md)
- [A recovery froze and thawed for ever](bugs/replication/recovery-froze-and-thawed-for-ever.md)
- [Replaced nodes took a feed's backlog with them](bugs/replication/replaced-nodes-take-a-backlog.md)
- [A retired replica read entries that were not on its disk yet](bugs/replication/retired-replica-reads-unsynced-entries.md)
- [A slow leader's handover took two more of its turns](bugs/replication/slow-leaders-handover-is-slow-too.md)
- [Small batches slow a recovery](bugs/replication/small-batches-slow-a-recovery.md)
- [A SIGTERM amid a handback left lanes without an owner](bugs/replication/stop-amid-a-handback.md)
- [One receiver that kept failing held up other sends](bugs/replication/stuck-receiver.md)
- [A successor was behind its predecessor](bugs/replication/successor-behind-its-predecessor.md)
- [A token from a fast clock outlived its writes](bugs/replication/token-from-a-fast-clock.md)
- [A token for lost writes passed once the lane had grown](bugs/replication/token-outlives-its-writes.md)
- [A new backup could begin with a short span of its own](bugs/replication/two-first-copies.md)
- [A recovery that nobody recorded let an old folder pass for the last](bugs/replication/unrecorded-generation.md)
- [A write that the network held back lands behind a later one](bugs/replication/write-held-back-by-the-network.md)
- [A wrong MTU stopped a shard](bugs/replication/wrong-mtu.md)

## Bugs: scripts

- [A failed script kept its debit, and paid nobody](bugs/scripts/failed-script-keeps-its-debit.md)
- [A sent script that failed stalled its receiver](bugs/scripts/failed-sent-script-stalls-its-receiver.md)
- [Lua's powers and logarithms were less exact than C's](bugs/scripts/inexact-powers.md)
- [A slow script without keys was answered after 2.2 s](bugs/scripts/keyless-script-answers-late.md)
- [A script without keys in `MULTI` killed the node](bugs/scripts/keyless-script-in-multi.md)
- [One library call outran a script's limit on time](bugs/scripts/library-call-outruns-the-limit.md)
- [Lesser differences from Valkey's Lua](bugs/scripts/lua-differences.md)
- [Runaway scripts passed their limits, and held up their neighbours](bugs/scripts/runaway-scripts.md)
- [Runaway scripts took a node past twice its `memory`](bugs/scripts/runaways-outgrow-memory.md)
- [A script's own error passed for the cluster's](bugs/scripts/scripts-error-passes-for-unknown.md)
- [`tonumber('inf')` was nil](bugs/scripts/tonumber-of-inf.md)

## Bugs: security

- [`acl_check_cmd` ignored a user's patterns](bugs/security/acl-check-cmd.md)
- [A busy node refused a right password](bugs/security/busy-node-refuses-a-password.md)
- [Certificates expired without notice](bugs/security/certificates-expire-unannounced.md)
- [Connections outlasted a leaked password](bugs/security/connections-outlast-a-password.md)
- [`init` replaced every copy of the backup's key](bugs/security/init-replaces-a-secret.md)
- [`init` swapped two nodes' ids, and took a region of two](bugs/security/init-swaps-ids.md)
- [A limited user got another's reply, counted all keys, and moved whole partitions](bugs/security/limited-user-reaches-further.md)
- [What a removed host or a watcher of packets can still do](bugs/security/limits-of-trust.md)
- [Members that no key owned yet](bugs/security/members-without-a-key.md)
- [A new token key cut gateways off from an added node](bugs/security/new-token-key-cuts-off-added-nodes.md)
- [Clients with an old password locked the others out](bugs/security/old-passwords-lock-out.md)
- [A wrong password got in, and locked the right one out](bugs/security/password-twins.md)
- [The peer port admitted certificates that were no member's](bugs/security/peer-port-admits-strangers.md)
- [A local proxy exposed the profiles](bugs/security/proxy-exposes-profiles.md)

## Bugs: storage

- [One flipped bit kept a node down](bugs/storage/a-bit-in-a-footer-or-options.md)
- [A quick copy left a small disk with no room for any other](bugs/storage/a-copy-outran-the-disks-level.md)
- [A restore left ten bytes of heap for each key](bugs/storage/a-restore-left-long-lists.md)
- [A node deleted sound data before it had a copy](bugs/storage/a-start-deletes-sound-data.md)
- [A node panicked at its start, beside a lost checkpoint](bugs/storage/blank-log-without-a-checkpoint.md)
- [A copy's chunks had no room reserved](bugs/storage/copied-chunks-had-no-reserve.md)
- [Damage cut short the data that was set aside](bugs/storage/damage-cut-short-what-was-set-aside.md)
- [A damaged cell froze for a region that had no copy to give](bugs/storage/damaged-cell-froze-for-nothing.md)
- [A damaged leader with two stale members waited for a person](bugs/storage/damaged-leader-of-stale-members.md)
- [Followers asked for a damaged part of a load for ever](bugs/storage/damaged-part-of-a-load.md)
- [A deleted hash passed for damage](bugs/storage/deleted-hash-passes-for-damage.md)
- [Replicas' digests differed for two seconds](bugs/storage/digests-differed.md)
- [One batch of 48 kB took a node to ten times its memory](bugs/storage/drafts-outgrew-memory.md)
- [A running node exited on damage in its log](bugs/storage/exit-on-damaged-log.md)
- [A file that was cut between two entries was taken as whole](bugs/storage/file-cut-between-entries.md)
- [Large reads took a node to several times its `memory`](bugs/storage/garbage-outgrew-memory.md)
- [A load switched to a part that was known to be damaged](bugs/storage/load-switches-to-a-damaged-part.md)
- [A replica that was not led kept its node's whole log](bugs/storage/log-kept-for-ever.md)
- [The scrub read no log](bugs/storage/log-was-not-scrubbed.md)
- [A log without its start was no loss](bugs/storage/log-without-its-start.md)
- [A mend that used the reserve began again for ever](bugs/storage/mend-began-for-ever.md)
- [A mend gave up after three seconds](bugs/storage/mend-gave-up.md)
- [An ordinary mend set data aside as given up](bugs/storage/mend-sets-data-aside.md)
- [A member withheld entries that it had carried forward](bugs/storage/offering-missed-a-carried-log.md)
- [Two faults in the indexes of ONCE ids](bugs/storage/once-indexes.md)
- [The only sound copy of a shard was never used](bugs/storage/only-sound-copy-was-stale.md)
- [Small changes to one key took gigabytes on every follower](bugs/storage/patches-outgrow-followers.md)
- [A preload could take many times the node's memory](bugs/storage/preload-of-patched-values.md)
- [Remnants keep a node's whole log](bugs/storage/remnants-pin-the-log.md)
- [One batch of 52 kB made a node keep gigabytes of replies](bugs/storage/resent-writes-outgrew-memory.md)
- [Restarts made a stranded log grow](bugs/storage/restarts-grew-a-stranded-log.md)
- [Restarts used up `kept_log`](bugs/storage/restarts-used-up-kept-log.md)
- [Damage in every replica is never mended (open)](bugs/storage/scattered-damage.md)
- [One stall of the bucket made a backup unrestorable](bugs/storage/segment-replaced-by-another.md)
- [The simulation's crash damaged the real log](bugs/storage/simulated-crash-left-damage.md)
- [A disk that was too small stayed aside](bugs/storage/small-disk-stays-aside.md)
- [Status asked for the folder of a node that had never stopped](bugs/storage/sound-member-was-blamed.md)
- [A stop on a full disk passed for a failed disk](bugs/storage/stop-on-a-full-disk.md)
- [A long read beside a `DEL` gave fields as nil](bugs/storage/torn-read-beside-a-delete.md)
- [A verdict hid a later misfit of the same key](bugs/storage/verdict-hid-a-later-misfit.md)
- [One replica's wrong data overwrote the sound ones](bugs/storage/wrong-data-spread.md)
- [Zeros and old files passed for data](bugs/storage/zeros-and-old-files-pass-for-data.md)
- [Zeros passed for a record of the log](bugs/storage/zeros-for-a-record.md)

## Bugs: transfer

- [A test took any page for "ready"](bugs/transfer/a-test-took-any-page-for-ready.md)
- [An array stopped the import of a file](bugs/transfer/array-in-a-file.md)
- [An import's check moved homes](bugs/transfer/check-moves-homes.md)
- [A dead node without slots stopped an import](bugs/transfer/dead-spare-node-stops-an-import.md)
- [A stream in another region stopped an import from Homestead](bugs/transfer/distant-stream-stops-an-import.md)
- [Each of two databases was refused for the other](bugs/transfer/each-database-is-refused.md)
- [A client that comes before an import has ended reads keys as absent](bugs/transfer/early-client-of-an-import.md)
- [A hash without fields stopped an import](bugs/transfer/empty-hash-stops-an-import.md)
- [An exported stream crashed Valkey](bugs/transfer/export-crashes-valkey.md)
- [An export dropped money in flight, and exited with 0](bugs/transfer/export-drops-a-send.md)
- [An export gave a group a false lag](bugs/transfer/export-gives-a-false-lag.md)
- [An export wrote dates that no parser reads](bugs/transfer/export-of-a-very-late-expiry.md)
- [A following import deleted a hash whose field expired](bugs/transfer/follow-deletes-a-key-it-cannot-take.md)
- [An import never cut over from a source with an idle timeout](bugs/transfer/follow-from-an-idle-source.md)
- [A following import hung after a failover](bugs/transfer/follow-hangs-after-a-failover.md)
- [A following import lost a key that was renamed to its tagged name](bugs/transfer/follow-loses-a-key-that-gets-its-tag.md)
- [A following import missed what consumers did](bugs/transfer/follow-misses-consumer-groups.md)
- [A following import missed SWAPDB](bugs/transfer/follow-misses-swapdb.md)
- [An import never finished while hashes went with their last field](bugs/transfer/hashes-that-go-with-their-last-field.md)
- [An import's --homes removed pins](bugs/transfer/homes-removes-pins.md)
- [An import dropped the keys of a source with a slow clock](bugs/transfer/import-from-a-slow-clock.md)
- [An import deleted its copies when the source came back empty](bugs/transfer/import-from-an-emptied-server.md)
- [An import cut over from a replica that was not in sync](bugs/transfer/import-from-an-unsynced-replica.md)
- [An import from Homestead forgot `ONCE` ids, and blamed writers for sends](bugs/transfer/import-from-homestead-forgets-once-ids.md)
- [An import read the wrong database of a cluster](bugs/transfer/import-ignores-db-of-a-cluster.md)
- [An import left a Homestead's sends behind](bugs/transfer/import-leaves-sends-behind.md)
- [Bug: an import missed the failover of a primary that crashed](bugs/transfer/import-misses-a-crashed-primarys-failover.md)
- [An import cut over from a primary that had been replaced](bugs/transfer/import-misses-a-sentinel-failover.md)
- [An import missed that Redis 6 had shortened an expiry](bugs/transfer/import-misses-a-shortened-expiry.md)
- [Bug: an import could miss keys that left a node and came back](bugs/transfer/import-misses-an-undone-migration.md)
- [An import needed rights that the manual did not list](bugs/transfer/import-needs-unlisted-rights.md)
- [An import could not compare a large stream](bugs/transfer/import-of-a-large-stream.md)
- [An import could not compare a list of large elements](bugs/transfer/import-of-a-wide-list.md)
- [Long names passed an import's check, and failed its copy](bugs/transfer/import-of-long-names-in-streams.md)
- [An import dropped keys with Redis 6's longest expiry](bugs/transfer/import-of-the-longest-expiry.md)
- [An import overwrote confirmed writes](bugs/transfer/import-overwrites-a-new-key.md)
- [Bug: `import --homes` passed over rows without saying so](bugs/transfer/import-passes-over-homes.md)
- [A repeated import overwrote what was written after its cut-over](bugs/transfer/import-repeated-after-a-cut-over.md)
- [An import took one node's clock for the cluster's](bugs/transfer/import-trusts-one-clock.md)
- [An import undid two kinds of change to its own copies](bugs/transfer/import-undoes-changes-to-its-copies.md)
- [A sound stream was taken for malformed](bugs/transfer/listpack-of-two-widths.md)
- [A malformed stream from `HS.LOAD` ended the process](bugs/transfer/loaded-stream-ends-the-process.md)
- [A miscounted stream stopped the import of a file](bugs/transfer/miscounted-stream-stops-an-import.md)
- [Bug: a moved slot and a planned failover stop an import](bugs/transfer/moved-slot-and-failover-stop-an-import.md)
- [The import's random test waited for a count that never came](bugs/transfer/random-import-test-waits-forever.md)
- [Bug: a restore from the former cluster refunded a buyer](bugs/transfer/restore-after-an-import-refunds-a-buyer.md)
- [A second dump.rdb deleted the first one's keys](bugs/transfer/second-dump-deletes-the-first.md)
- [Silent changes passed a short cut-over](bugs/transfer/silent-changes-pass-a-cut-over.md)
- [Bug: one `redis-cli --rdb` stopped a following import](bugs/transfer/snapshot-download-stops-an-import.md)
- [Interrupted exports kept backups out for an hour](bugs/transfer/stopped-exports-block-backups.md)
- [A stream of Redis 6 never compared equal](bugs/transfer/stream-of-redis-6-never-equal.md)
- [A failover hid from an import that a primary had come and gone](bugs/transfer/successor-hides-a-lost-primary.md)

## Bugs: upgrades

- [A clone that was made under v0.6.0 passed for the last folder after the upgrade](bugs/upgrades/clone-from-before-an-upgrade.md)
- [A copy across an upgrade let a restore undo a credit](bugs/upgrades/copy-across-an-upgrade-robs-a-seller.md)
- [`finish-upgrade` passed a node that had just gone back](bugs/upgrades/finish-passes-a-node-that-went-back.md)
- [A node with damaged tables could not start in format 6](bugs/upgrades/format-asked-before-the-transport.md)
- [`moves = false` was ignored until an upgrade was finished](bugs/upgrades/moves-false-amid-an-upgrade.md)
- [v0.7.0 took a folder that had returned for a moved one](bugs/upgrades/returned-folder-under-v0.7.0.md)
- [An upgrade waits after an earlier one was given up](bugs/upgrades/second-upgrade-waits.md)
- [In format 5, a token passed after its writes were given up](bugs/upgrades/tokens-passed-an-order-in-format-5.md)
