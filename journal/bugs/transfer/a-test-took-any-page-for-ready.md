# A test took any page for "ready"

**How it showed.** `TestACutOverWithoutTheAdminRightComparesEveryKey` failed once in CI, as its import could not connect to a node that had just restarted.

**Cause.** The test waited for `/readyz` to contain the empty text. A node serves that page while it is still opening its folder, with status 503, and listens for clients only afterwards. Filling the source usually took longer than that. The product was right.

**Fix.** The test waits for readiness as the others do. No other test waited for an empty text on a page.
