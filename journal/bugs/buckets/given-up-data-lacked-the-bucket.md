# Data that was given up lacked what was in the bucket

## The problem

A folder that returns after `declare-lost` or `start-empty` is copied into `store/given-up-…` before it is replaced. A bucket that fails gives an error that counts as damage, so that it fails only the work that meets it. This copy took it at its word: it passed over every value in the bucket, kept the stubs, and let the data go. The manual's way to read such a copy is a spare cluster, which has another folder in the bucket, so those stubs were of no use. Any real damage, even to one object, also cost the copy all the other objects.

A model found both by reading, while listing what had not been tested beside a bucket.

## The fix

The copy now waits for the bucket, whose error is in the log. If the node is stopped meanwhile, it exits without the checkpoint that would give the data up. After real damage, values in the bucket are marked and then read an object at a time, so a damaged object costs only the rest of itself.

We also considered finishing the copy later, from the stubs. The replica would then be back sooner, but there would be a second kind of copy that is not yet whole, for purges and operators to know about.

The tests are `TestDataIsNotGivenUpWhileItsBucketIsDown` and `TestAMissingObjectCostsGivenUpDataOnlyItsOwnValues`.
