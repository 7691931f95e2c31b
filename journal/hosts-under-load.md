# Three separate machines under load

**The question.** The choice of the executor was redesigned on small plants, with all hosts on one machine. Does it hold with 40 units, 200 clients and 200 setpoints a second through repeated dumps,
when each host has its own cores, disk and page cache? One machine cannot answer that: its hosts slow each other, and it cannot lose power. Three machines of 8 cores and one for the clients can.
