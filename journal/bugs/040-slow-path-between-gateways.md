# A slow path between two gateways stopped a folder

**Who found it.** A model testing delivery.

**How it showed.** With 700 kbit/s between a folder's two homes, four saves of 1 MB were unacknowledged after two minutes. Killing the other gateway let them through at once.

**Cause.** A commit's content is carried to the other homes before it is proposed. Only a *silent* gateway was passed over. A slow one failed the commit after 20 s, and the retry sent it all again, behind the first.

**Fix.** A gateway is also passed over while some content has been 3 s on its way to it. Its window lets in a quarter of a second's worth, so that is the path's fault. The call is left to finish,
since its bytes are in the path anyway, and nothing more is sent until it has.

**Cost.** Meanwhile that gateway reserves no room for the folder's commits, and its devices fetch from the block servers. A commit now and then waits 3 s to find that the path is still slow.

**Tests.** `TestAGatewayBehindASlowPathIsPassedOver` (`gateway`).
