# A cluster runs one wire version

## The problem

Eighteen capability bits let nodes of 0.4.0 to 0.6.0 run together. Each guarded a second path: a two-round cancellation beside the current
one, outcomes stripped of fields, a fallback to one host's clock. CI ran no old binary, and seven known issues existed only during an
upgrade. Replacing the job and clock protocols would have needed both generations of each.

## Options

| Option | Outcome |
|---|---|
| Keep a rolling upgrade from 0.6.0 only | Rejected: both protocols would stay. |
| Require equal releases | Rejected: every later upgrade would stop the cluster. |
| One restart now, and two numbers in the Hello | Chosen. Another wire version is refused. Another protocol version is accepted, and the map says which one is in use. |

The Hello begins with the wire version, the node's name and its release, so that any later release can name both sides of a refusal.
Wire version 2 has no release, so the message says "0.4.0 to 0.6.0". The optional fields that follow an announcement and a
confirmation stay, because devices exchange those messages too.

## Checked

A secured cluster of 0.6.0 with three compute nodes saved 300 results. One controller, one compute node and one zone router then ran
0.7.0 for over 15 s, while the rest saved 100 more. No node logged more than five lines about it. After the others had been killed and
upgraded, all 400 results were unchanged.

The first run of this check proved nothing: its token did not cover the function, and it compared equal refusals.

In that state `status` shows the new nodes of a secured cluster as lacking the revocations. Only their logs name the releases.
