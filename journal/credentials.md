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

## Defects in the first version

- `create` replaced a private key whose public file was missing, which invalidated every token or certificate.
- Revoking the name in `admin.token` would close the command's own connections. It is now refused.
- A TLS connection without a token stayed open for ever, outside every limit. A header timeout would not have ended one that
  keeps sending refused requests, and costs a timer per request. One deadline for the first valid token covers both.
- Token and origin refusals were neither counted nor logged, so a revoked device left no record.
- A refused request's body was not read, so a client in the middle of a large upload could get a reset in place of its 401.
