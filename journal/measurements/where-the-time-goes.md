# Where the time goes

## The question
On one machine, 200 hosts share 32 cores and one disk, and have no distance between them. So it cannot say what an instruction waits for at full size,
which hosts are last after a site's loss, or why. That takes the whole fleet: 4,000 VMs on 198 machines. The scripts are first tried on nine.
