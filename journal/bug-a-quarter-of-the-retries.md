# A generator in one region had a quarter of its retries

**Fixed.** On separate machines, a node's death counted some 60,000 requests as refused, although its shards had new leaders after a second. Retries should have covered that.

The generator limits each region's retries to two seconds of its load. It took that load to be a quarter of its own rate, which is right only if it plays all four regions. With `--region` the budget lasted half a second.

Runs on separate machines from before this fix therefore count more refusals in brief outages than later ones do. In a long overload the budget makes little difference. Runs on one host are unchanged.

The test is `TestARegionHasTheSameRetryBudgetWithAGeneratorOfItsOwn`.
