# Idle WebSocket connections kept their largest message's memory

An independent tester (a model) made one 15 MiB call on each of 96 connections and left them idle. The router kept
1,459 MiB, which no limit counted.

**Cause.** tungstenite's read buffer grows to the largest frame, and has no way to shrink.

**Fix.** The router splits incoming frames into 16 KiB fragments before tungstenite reads them. It then assembles each
message in a buffer that is freed with the message. Replacing the WebSocket's state after a large message was rejected,
because the old buffer may hold the start of the next one.

**Cost.** Input is copied once more, and a message above 16 KiB is also copied as its buffer grows. That was not measured.

**Test.** `idle_connections_release_the_memory_of_their_messages` in `crates/nearfield/tests/http/websocket.rs`.
