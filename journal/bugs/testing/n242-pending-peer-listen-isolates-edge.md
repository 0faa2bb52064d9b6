# N242: a pending peer_listen isolated a restarted edge

**Found by** independent testers, which are models.

It is the same bug as [N201](../operation/n201-pending-peer-listen.md), found by a second tester. That entry has the cause, the fix and the test. This tester's script passes too.
