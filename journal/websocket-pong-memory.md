# Unread Pong frames grew an edge router without a bound

An independent tester (a model) sent 1 GiB of Ping frames on one WebSocket and read nothing. The router grew by 989 MiB.

**Cause.** tungstenite queues Pongs in its own write buffer, outside the face's queue, and that buffer had no limit.

**Fix.** The limit is 512 KiB, twice what replies can occupy. Once it is reached, only the latest Ping is answered,
and a reply that does not fit closes the connection. Reading the same code showed a second gap: a Ping
between two fragments reset the count of a partial message's bytes, which exempted it from `max_device_bytes`. The count
now ends only with the message. No alternative was tried. A client that reads its Pongs pays nothing.

**Tests.** `unread_pongs_do_not_accumulate` and `pings_between_fragments_do_not_exempt_a_message_from_the_memory_limit`
in `crates/nearfield/tests/http/websocket.rs`.
