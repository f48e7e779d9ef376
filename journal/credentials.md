# Device credentials and revocation

## Problem

30,000 devices each need a credential that works from curl and a browser and is limited to name prefixes. Revoking one must
close its connections within 10 s. An edge router must check it without asking another node.

## Credential

Only the chosen design was built.

| Option | Outcome |
|---|---|
| A client certificate per device | Rejected. A page cannot choose the certificate for `fetch` or a WebSocket, so every tablet needs it installed. It still needs a revocation list. |
| Random tokens and a device list | Rejected. Every edge needs the list, and a new device fails until it arrives there. |
| Self-contained signed tokens | Chosen. Issuing touches no node, and a connection costs one Ed25519 check. A copied token works until it is revoked. |

Tokens do not expire, so a wrong clock on a node cannot invalidate them. A revocation covers the tokens issued up to its own
timestamp, and both timestamps come from the issuing machine.

TLS uses aws-lc-rs, because rustls deprecated its ring provider.

## Revocation

Edge routers have no link to the controllers, so a list in Raft would need a relay anyway, and a quorum. A signed revocation
needs neither: the list only grows, and any two copies merge. Nodes flood new entries over their links. On connecting they
compare digests, and send the whole list if those differ.

Release build, 18 nodes on one 32-vCPU host at load average 18:

| Command | Time |
|---|---|
| Issue 30,000 tokens (7.5 MB) | 1.08, 1.22 and 1.08 s |
| Revoke one name, saved by 12 routers and controllers | 86, 99 and 90 ms |
| Revoke 30,000 names | 5.5 s (one run) |

## Revoking a node

At first a leaked node key required a new authority and 30,000 new tokens.

| Option | Outcome |
|---|---|
| An X.509 revocation list | Rejected. It lists serial numbers, but a renewal overwrites the operator's only record of the old, still valid certificate. Existing authorities also lack `cRLSign`, and a TLS verifier closes no open link. |
| The token revocation, under the name `node:NAME` | Chosen. It covers every certificate issued up to its time. Release 0.1.0 saves and relays it unchanged, so digests agree during an upgrade. |

Commands and devices have no link over which to learn it, and would hand their token to the stolen node. They all hold
`authority.pem`, so the revocation is also a line of text in that file, which needs no new option or file to distribute.

## Defects in the first version

- `create` replaced a private key whose public file was missing, which invalidated every token or certificate.
- A separate task relayed revocations, after the batch that had received them. A restarted zone router could thus announce
  routes to a restarted edge first. They are now queued as they are read; a test that sends a revocation and a probe in one
  write gets the probe's reply first without that.
- A controller that moved to another host kept a certificate for the old one, which curl and Prometheus refuse.
- Revoking the name in `admin.token` would close the command's own connections. It is now refused.
- A TLS connection without a token stayed open for ever, outside every limit. A header timeout would not have ended one that
  keeps sending refused requests, and costs a timer per request. One deadline for the first valid token covers both.
- Token and origin refusals were neither counted nor logged, so a revoked device left no record.
- A refused request's body was not read, so a client in the middle of a large upload could get a reset in place of its 401.

## No credential that a node can replay

`nearfield status` sent the administrator's token to every node, and the dashboard forwarded the viewer's. One compromised node, or a
function that read its node's key, got the whole cluster.

| Option | Outcome |
|---|---|
| A token per node, signed by the command | Every operator would need the issuing key. |
| A proof of possession derived from the existing token's signature | No new file, but home-made cryptography. |
| An operator key that signs a token per audience | Works, but Prometheus cannot do it, and the dashboard needs a second mechanism. |
| Client certificates | Chosen. One mechanism serves commands, Prometheus and the dashboard, whose controller has a monitor's rights. |

Asking every HTTPS client for a certificate makes some browsers show a dialog, so a node asks only under the cluster's own server names.
`nearfield call` speaks NDN to an edge router, and uses a token that only calls. A worker's token is a line in its node's key file, so it is
renewed and revoked with the certificate.

Tokens can now expire, but by default still do not, for the reason above.

A token issued while the clock was an hour ahead escaped its revocation. Revocations are now numbered per name, and a token carries the latest
number. The number is the clock or the previous number plus one, whichever is greater: a lost list or a wrong clock alone lets nothing
escape, and a lost list fails safe, by refusing new tokens until the name is revoked again. The command used to succeed when any one node had
confirmed. It now fails unless each node has confirmed or refuses connections.
