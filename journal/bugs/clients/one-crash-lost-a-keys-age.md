# One crash lost a key's age

A check under load found a call with a key in doubt after one host's crash. That host had just taken the VM by a move, and no heartbeat of its had been answered.
It replaced the anchor of the calls' clock with one that had only its own clock, committed that, and died. Its successor could read no clock in the anchor.

| Option | |
|---|---|
| Never write an anchor until every member has answered | No. One dead backup would stop all calls with keys |
| Only carry the old anchor's readings over | Not enough. There may be no old anchor, and one from yesterday makes a new call look a day old |
| Carry them over, moved on by the time between the anchors | No. A holder's clock may have been set ahead, so its new calls would look too young |
| Write and read an anchor only with fresh readings from a majority | Chosen. The two majorities share a member. After a takeover, calls may wait for one heartbeat |

While some member is unheard, a new anchor also keeps the old one's readings as they are. They can only overstate an age, and they serve if the shared member reboots.
The `BriefHolder` scenarios have the schedules.
