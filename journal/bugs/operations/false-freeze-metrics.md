# The metrics omitted or misattributed freezes

**Found by** an independent tester (a model) who used the dashboard. They remained after [the first fix](dashboard-missing-data.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restore's freezes were not counted. | A client reports a freeze with the frame that ends it. A rolled-back client gets none, and its successor shares nothing with it. | It sends its count to the 16 nearest servers. The one that the session joins adds the time until that instance is displayed, under the new cause `restore`. |
| The failure of every edge counted as `network`. | A client without any reply cannot tell the two apart. | The edge knows when it started, resumed or regained its feed. If that was in the freeze's last 5 s, it counts `edge_failed`. |
| So did a dead edge beside full ones. | The client took only a running replacement as evidence, and starts none at a full site. | Replies for 0.5 s beside a silent source are evidence too. |
| Six seconds after an edge was isolated beside full ones, nothing was red and no player alert fired. A later tester (a model) found this. | Its instances expired, and sessions without an edge counted only while an edge did not answer. | An edge without a feed counts like one that does not answer, in the dashboard and in `TwinrenderSessionsUnserved`. |
| With H.264, the dashboard showed the lossless limits and an SSIM of 1, and omitted the detail ratio. | Signature scores were copied into the lossless structure. | The scores include the ratio, and the SSIM is null, also in the attempt tables and logs. |

Counting only until the client's end was rejected, since most of the gap is the next join.

**Tests.** `ReportedFreezes` and `ReportedFreeze` compare the edges' counts with the players' frames. `GateScores` checks the limits.
`ClusterView.sessions_and_voters_follow_the_log` and `alerts_test.py` cover the isolated edge.

**Cost and limits.** One optional field in the handshake, and 16 handshakes per rolled-back client. A player who reconnects after
more than 10 s is not counted, like one who leaves during a freeze. A radio outage that ends within 5 s of an edge's return counts
as `edge_failed`.
