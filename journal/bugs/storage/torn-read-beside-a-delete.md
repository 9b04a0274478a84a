# A long read beside a `DEL` gave fields as nil

**Found** by a model, testing the store on real processes.

**How it showed.** `HMGET` of 15,000 fields of a hash that another client was deleting gave values, then nils, then values.

**Cause.** A read that waits for the disk looks names up in the current base, and trusts that while the name is not dirty and its slot has not been told of a checkpoint. A drop is one record for a prefix, and makes no name dirty. So between a checkpoint's commit and the telling, dropped members seemed never to have been there.

**Fix.** A slot counts drops. After one, a read that began earlier takes members from its pinned view, which is slower.

**Test.** `TestALongReadKeepsTheMembersThatAreDroppedMeanwhile`.
