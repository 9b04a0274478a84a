# A redirect missed input that had come

**Found by** CI, where `TestARedirectWaitsForWhatIsStillComing` timed out once. With eight copies on two cores, seven failed within 400 runs.

**Cause.** Before it redirects a request, a node reads ahead to see whether another for that partition follows. But a socket is read only once its loop has heard from the kernel, and a starved loop could run the connection first. The redirect then left although a request was waiting behind it. That cost a wait, and no order, as a redirected request keeps its place.

**Fix.** That read always asks the kernel. The test also waits until its request has reached the node's socket, which it had assumed. 3,200 runs then passed.

**Also.** The server's tests failed whenever the host held them up for a second, as the server rightly refused what had waited through a pause. Their servers now notice only the pauses that a test makes.
