# Lease expiry spread through healthy nodes

**Found by** an independent reviewer (a model). Three zones of three hosts lost a zone and one more host, and with them three of five
controllers. A third of the new requests failed at first, and all of them after 25 s. With 30 hosts it grew from 10% to 100% in 50 s.

## Cause

Each node had three witnesses, one in each zone, and needed two. The sets overlapped, and a witness renews only while it has a lease
itself. After the loss of a zone every node needed both remaining witnesses, so one more loss ended two leases, those ended four, and so on.

The rule about the witness's own lease cannot simply go. It is why a witness that is dead in the map counts as refusing, and without that a
node that is lost together with two witnesses could never be declared dead. Fencing and renewal are duals: the rest can fence a set of
nodes exactly if that set cannot renew itself. With three overlapping witnesses, neither side of "a zone and a host" could renew itself,
although one of them is the majority.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Three controllers in each zone | It survives this one loss. The next loss of the controllers spreads as before. |
| Witnesses renew without a lease | A zone and a host could not be fenced any more. The map would also have to record how each incarnation died. |
| Nine overlapping witnesses, of which five renew | It moves the threshold by one node. A zone and two hosts still spread. |
| A node without its witnesses asks the whole cluster | A second quorum system, whose electorate changes with every restart, and 1,500 links per node at the largest size |
| One committee for the whole cluster | That is more controllers under another name: its loss stops every node at once. |
| Disjoint groups, of which a majority renews | Chosen. The safety rules and the map's format stay, and the quorum of two becomes a majority. |

A cluster of up to 29 nodes is one group, so leases follow the same majority as the rule against evicting most nodes. Groups of 15 survive a
zone and two more nodes. The two largest zones are distributed from the same group onwards: dealing all nodes in one sequence would give two
zones of 17 the groups 9 + 8 and 8 + 9, and then neither zone could fence the other.

## Effects

- Fifteen witnesses would have cost five times the messages. A node now asks them only once a heartbeat has failed to renew its lease, so a
  healthy cluster sends none. It keeps a link to each.
- A zone and a host are fenced in 11 s. Before, the nodes whose witness was that host waited 11 s more, for the witness's own death.
- A restart changes the records of a whole group, in place of about four.
- A group that loses most of its members at once cannot be fenced without the operator. In a large cluster, overlapping sets could often
  fence such a loss step by step. By the binomial distribution, the loss of a random third of all nodes leaves 9% of the groups in that state;
  it also takes all replicas of 4% of the shards, which need the operator anyway.

Without controllers the shards that lost two replicas still wait, which is a third of them: in the reviewer's case 32.8% of the new requests failed in
the first 10 s, and 34.4% after 100 s. So `init` also gives three zones of three hosts nine controllers, which keep their quorum.

## Checks

The model check has groups of two to five, with the holder as its own witness. If half of an even group may renew, it finds a dead holder
with a lease. On the virtual clock, 9 to 50 nodes lose a zone and a node, with and without controllers, and a group that loses its majority
takes no other node with it. The simulator's suite `outages` and `tests/membership/outages.rs` have the original case.
