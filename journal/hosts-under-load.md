# Three separate machines under load

**The question.** The choice of the executor was redesigned on small plants, with all hosts on one machine. Does it hold with 40 units, 200 clients and 200 setpoints a second through repeated dumps,
when each host has its own cores, disk and page cache? One machine cannot answer that: its hosts slow each other, and it cannot lose power. Three machines of 8 cores and one for the clients can.

**Method.** `tests.audit.distributed_load` with 200 clients of one request a second each, which wait 1.5 s for a reply, and a dump of all units every 35 s, for 290 s. The hosts were virtual machines
2 ms apart, on which the plant ran at a speed of about 0.25. About 150 setpoints a second were acknowledged, because a fifth of the requests are of other kinds. It ran once, before most of the fixes of requests.

| Event | Changes of the executor | Longest wait of a client |
|---|---|---|
| 65 s with two dumps | 0, and no host was drained in the whole trial | 1.8 s |
| The executor is cut off, and loses power | 1 | 4.1 s |
| It returns | 0 | 2.1 s |
| The next executor loses power | 1 | 3.2 s |
| It returns | 0 | 2.1 s |
| All three lose power, and start 3 s later | 2 | The first acknowledgement came 13 s after the loss. One client waited 35 s |

So the choice of the executor holds. The goals of 4 s and 30 s for every client were missed narrowly.

**What failed.** After the last power loss, the gateways answered with their documented 503 `overloaded`, which the clients took for an undocumented reply. Many ended, and the record was not judged. They now accept it.
