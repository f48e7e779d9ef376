// Expected failures. Each test asserts the behaviour that an open bug breaks.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "nearfield";
import { startCluster } from "./cluster.js";

const FAULT = "/test/fault";

/** Declares a test that passes only while `scenario` fails an assertion with `expectedMessage`. */
function testKnownBug(name, expectedMessage, scenario) {
  const isExpected = (error) =>
    error.code === "ERR_ASSERTION" && error.message.startsWith(expectedMessage);
  test(name, (context) => assert.rejects(scenario(context, expectedMessage), isExpected));
}

async function connectToNewCluster(context) {
  const cluster = await startCluster();
  const client = new Client(cluster.edges[0]);
  context.after(async () => {
    await client.close();
    await cluster.stop();
  });
  return { cluster, client };
}

// `params.ts` writes JSON, to which the core applies the limit of 16 MiB before it converts it.
testKnownBug(
  "parameters of 5 MB in canonical form are within the size limit",
  "the parameters are too large",
  async (context, message) => {
    const { client } = await connectToNewCluster(context);
    const values = Float32Array.from({ length: 1_000_000 }, (_, index) => Math.sin(index));
    const outcome = await client.call(FAULT, { values }).catch((error) => error);
    assert.notEqual(outcome.code, "too-large", message);
  },
);

// After a late timer, `Driver` allows `INPUT_GRACE_MS` for all queued input, and expires the calls.
testKnownBug(
  "results that arrive while the thread is blocked are delivered",
  "calls have failed",
  async (context, message) => {
    const { cluster, client } = await connectToNewCluster(context);
    const callFunction = () => client.call(FAULT, { result_bytes: 30_000 }, { deadlineMs: 60_000 });
    // A round passes if the driver happens to read all its input before the timer.
    for (let round = 0; round < 5; round++) {
      await callFunction().catch(() => {});
      // The cached results then arrive during the block, and without any report of progress.
      cluster.runCommand("fault", "pause", "edge-0");
      const outcomes = Promise.allSettled(Array.from({ length: 600 }, callFunction));
      await sleep(50);
      cluster.runCommand("fault", "resume", "edge-0");
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3500);
      const failures = (await outcomes).filter(({ status }) => status === "rejected");
      assert.equal(failures.length, 0, message);
    }
  },
);

// `unref` does not cover a pending `connect`, which lasts until `HANDSHAKE_TIMEOUT_MS`.
testKnownBug(
  "an idle client lets the process exit while its edge router drops packets",
  "the process has waited for the connection",
  async (context, message) => {
    // It accepts nothing while the child runs. The kernel drops packets once its backlog is full.
    const server = createServer((socket) => socket.destroy());
    await once(server.listen({ host: "127.0.0.1", port: 0, backlog: 1 }), "listening");
    context.after(() => server.close());
    const source = `
      import { once } from "node:events";
      import { connect } from "node:net";
      import { Client } from "nearfield";
      const port = ${server.address().port};
      for (const _ of [0, 1]) await once(connect(port, "127.0.0.1").unref(), "connect");
      const startTime = performance.now();
      process.on("exit", () => console.log(performance.now() - startTime));
      new Client("127.0.0.1:" + port);`;
    const output = execFileSync(process.execPath, ["--input-type=module", "--eval", source]);
    assert.ok(Number.parseFloat(output) > 0);
    assert.ok(Number.parseFloat(output) < 5000, message);
  },
);
