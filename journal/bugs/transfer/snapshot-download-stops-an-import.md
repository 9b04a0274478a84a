# Bug: one `redis-cli --rdb` stopped a following import

**Found by** a model, testing the fix for [a promoted replica](import-misses-a-sentinel-failover.md), which had caused it.

**How it showed.** A backup job fetched a snapshot from a source with no replica. Two minutes later the import failed, as "its replica 127.0.0.1:0 is out of reach".

**Cause.** Redis lists such a client as a replica with port 0. The import remembered it, and the job's firewall dropped the calls.

**Fix.** A peer with port 0 listens nowhere, and so cannot be promoted. It is passed over.

**Tests.** `TestAClientThatFetchedASnapshotIsNoLostReplica`, and `import/rdb_download_stops_a_following_import.py`.
