# A removal that only the removed region knew of blocked a takeover

**Found** by a model, reading the code for changing regions. Ten trials on real processes missed the moment, and a test of the lane's protocol then showed it.

**Cause.** A region takes the last step of a removal, tells only the removed one, and dies. The other two still count four regions, and need three. But a removed region answered no beacon, so they had neither its promise nor its news.

**Fix.** It answers with an empty message, whose envelope has the stages.

**Test.** `TestARemovedRegionSaysSoIfItAloneKnows`.
