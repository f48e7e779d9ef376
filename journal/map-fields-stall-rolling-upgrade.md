# New map fields stalled the rolling upgrade

- **Found by:** a developer (a model), with `python3 -m audit rolling-upgrade`.
- **How it showed:** the first upgraded controller of a 0.4.0 or 0.5.0 cluster logged "closing a link after an invalid frame"
  for the other controllers, and never caught up.
- **Cause:** two fixes of this release added `recovery_bases` and `confirmed_declarations` to `ClusterMap`, with
  `#[serde(default)]`. That suffices for the JSON on disks. Messages are postcard, which is positional, and Raft messages have
  maps in their middle. No test decoded a message of an earlier release.
- **Fix:** the two fields have no bytes in the map's postcard encoding. They follow the message as trailers, which earlier
  releases ignore and omit (`map/trailer.rs`).
- **Cost:** one byte for each Raft request and three for a message with a map. A map that passes through a node of an earlier
  release loses the two fields, which gives that release's behaviour.
- **Tests:** `raft_messages_are_compatible_with_release_0_5_0_and_keep_the_new_map_fields` and its twin for control messages
  decode bytes that 0.5.0 encoded, and require today's encoding to start with them.
