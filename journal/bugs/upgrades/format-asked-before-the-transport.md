# A node with damaged tables could not start in format 6

**Found by** `TestFilesAreDamaged`, once new clusters began in format 6. No release had it in use.

**Cause.** A message in any format but the oldest is encoded in the last one that its peer reads, which the transport knows. A replica whose store is damaged sends a message as it opens, before the transport exists. While the oldest format was also the newest, nothing ever asked.

**Fix.** Until there is a transport, a peer is taken to read this release's format, as is any that has yet to be greeted.
