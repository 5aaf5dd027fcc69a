# The gateway leaked a descriptor when its start failed

**Found by** reading the code.

**Cause.** `Poller` closed its two descriptors in its destructor, which does not run if the constructor throws. If `eventfd` failed, the epoll
descriptor stayed open. An edge exits then, so only a program that embeds one was affected.

**Fix.** Each descriptor has its own owner.

**Test.** `GatewayThread.leaks_no_descriptor_if_its_start_fails`.
