# Two reads had no bound on their memory

**Found by** a model, testing the store on real processes. Neither needed a fault.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| Sixty `LPOS ... COUNT 0` in one request took a node to 14 times its memory | Only strings were checked against the limit on a reply and the budget | Numbers are too, and the ranks that are gathered are bounded | `TestAReplyOfNumbersIsBoundedLikeAnyOther` |
| A hundred repeats of `ONCE` requests with replies of 600 kB took it to 8 times | The table knows only that an outcome is over 512 KiB, so its file was read to the end | The entry's length is read first | `TestALargeOutcomeIsReadAlone` |

**Cost.** One more small read for an entry of over 512 KiB.
