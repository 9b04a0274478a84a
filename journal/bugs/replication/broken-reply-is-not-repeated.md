# A bucket's reply that broke off was not asked for again

**Found by** a model, testing backups.

**The problem.** A first `backup create` failed against a SeaweedFS that had just started, as the reply with `backup.json` broke off.

**The cause.** The S3 library repeats a request only until its reply's headers have come. The same held for every object and listing.

**The fix.** The transport reads each reply to its end, so a break anywhere fails the request, and the library repeats it.

**Test.** `TestAReplyThatBreaksOffIsAskedForAgain`.
