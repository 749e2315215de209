# Two empty disks wait for a voter that died long before

Five replicas lie in zones of two, two and one. The zone of one is down for longer than `--restrict-quorum-after`, and then both machines of another zone return on empty disks. The shard waits for the dead node, although
the two intact replicas hold every step. So it does with two old disks that are known to be superseded. Three replicas resume here, because the survivors have restricted their quorums. Nothing is lost.

Only a bare majority restricts itself, and four of five are none. So the census must assume a quorum of the dead voter and the two lost disks.

The fix is a restriction of four voters that excludes the fifth. That changes what a registration covers and who must grant a release, so it has to go into the model check first, and is not done.
