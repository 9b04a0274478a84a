# Three surprises in containers

**`--check` passed with paths that could not be written.** It asked about the folder only before an upgrade, never about `/dev/shm`, and about the cache only in a cluster of two regions. It now makes and removes a file in each place, and asks about every file in `store` and `log`. A start does not run these tries: it gives its own errors, must wait for a volume whose mount point is read-only, and must go on when the disk is full. Tests: `TestTheCheckTriesEveryPath`, `operator/check_misses_a_read_only_path.py`.

**A host with a final dot shut clients out.** The dot went into the certificate, which then did not match the plain name. It went into the slot map too, and Python sends that name as it is, which `crypto/tls` refuses. Refusing such hosts would have been simpler, but the dot is how a pod skips its search path. So peers keep it, and certificates and clients never get it. Test: `TestAFinalDotIsOnlyForPeers`.

**Only the leaf's expiry was reported for clients' certificates.** An intermediate or a root that ends sooner shuts them out just the same. The first end in the chain is now reported, with that certificate's name. A root that is in neither `cert_file` nor `ca_file` cannot be known. Test: `TestExpiryIsThatOfTheWholeChain`.
