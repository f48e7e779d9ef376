// What the conformance suite does not cover: the package's own conventions, in Node.js.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash, randomBytes, randomUUID } from "node:crypto";
import { setMaxListeners } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { BusyError, Client, Reference } from "nearfield";
import { startCluster } from "./cluster.js";

const FAULT = "/test/fault";
const HASH_BLOB = "/test/hash-blob";

const buildParams = (fields) => ({ nonce: randomUUID(), ...fields });
const computeHexDigest = (bytes) => createHash("sha256").update(bytes).digest("hex");
const decodeContent = (result) => new TextDecoder().decode(result.content);

let cluster;
let client;
let caFile;

before(async () => {
  cluster = await startCluster("--secure");
  client = Client.fromDataDirectory(cluster.dataDirectory);
  caFile = join(cluster.dataDirectory, "credentials/authority.pem");
});

after(async () => {
  await client.close();
  await cluster.stop();
});

test("a result has its identity and its stage times", async () => {
  const params = buildParams({ run_ms: 20 });
  const result = await client.call(FAULT, params);
  assert.equal(result.parseJson().params_sha256, result.paramsSha256);
  assert.deepEqual([result.function, result.version, result.source], [FAULT, "1", "run"]);
  assert.equal(result.node, result.parseJson().node);
  assert.ok(result.stageTimesMs.run >= 20);
  const saved = await client.lookup(FAULT, params);
  assert.deepEqual(
    [saved.state, saved.content, saved.stageTimesMs],
    ["finished", result.content, {}],
  );
});

test("each binary type is a blob", async () => {
  const bytes = new Uint8Array(randomBytes(300_000));
  for (const image of [bytes, bytes.buffer, new Uint8ClampedArray(bytes), new Blob([bytes])]) {
    const result = await client.call(HASH_BLOB, buildParams({ image }), { uploadOnDemand: true });
    assert.equal(decodeContent(result), computeHexDigest(bytes));
  }
});

test("the caller may reuse its buffer and its parameters at once", async () => {
  const params = { image: randomBytes(1 << 20) };
  const expected = computeHexDigest(params.image);
  const reply = client.call(HASH_BLOB, params);
  params.image.fill(0);
  params.image = null;
  assert.equal(decodeContent(await reply), expected);
});

test("concurrent uploads keep their own bytes", async () => {
  const images = Array.from({ length: 6 }, () => randomBytes(4 << 20));
  const results = await Promise.all(images.map((image) => client.call(HASH_BLOB, { image })));
  assert.deepEqual(results.map(decodeContent), images.map(computeHexDigest));
});

test("results and references are blobs", async () => {
  const params = buildParams({ result_bytes: 1000 });
  const reference = await client.call(FAULT, params, { content: false });
  const result = await client.call(FAULT, params);
  assert.equal(String(result.reference), String(reference));
  assert.deepEqual(
    [reference.sha256, reference.length],
    [computeHexDigest(result.content), result.content.length],
  );
  for (const image of [result, new Reference(JSON.parse(JSON.stringify(reference)))]) {
    const reply = await client.call(HASH_BLOB, buildParams({ image }));
    assert.equal(decodeContent(reply), reference.sha256);
  }
});

test("an abort or an exception of onProgress rejects only its own call", async () => {
  const params = buildParams({ run_ms: 1500 });
  const reason = new Error("stop");
  const isReason = (error) => error === reason;
  const controller = new AbortController();
  const { signal } = controller;
  const throwReason = () => {
    throw reason;
  };
  await Promise.all([
    client.call(FAULT, params),
    assert.rejects(client.call(FAULT, params, { onProgress: throwReason }), isReason),
    assert.rejects(
      client.call(FAULT, params, { signal, onProgress: () => controller.abort(reason) }),
      isReason,
    ),
  ]);
  const unsentParams = buildParams();
  await assert.rejects(client.call(FAULT, unsentParams, { signal }), isReason);
  await assert.rejects(client.lookup(FAULT, unsentParams), { code: "not-found" });
});

test("a reply that arrives while the thread is blocked beats the progress timeout", async () => {
  const blockThread = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4000);
  let hasBlocked = false;
  const onProgress = () => {
    hasBlocked ||= blockThread() === "timed-out";
  };
  await client.call(FAULT, buildParams({ run_ms: 1500 }), { onProgress });
  assert.ok(hasBlocked);
});

test("an overloaded function throws BusyError", async () => {
  const controller = new AbortController();
  setMaxListeners(0, controller.signal);
  const options = { deadlineMs: 20_000, signal: controller.signal };
  const calls = Array.from({ length: 2000 }, () =>
    client.call("/test/long-fault", buildParams({ run_ms: 5000 }), options),
  );
  const error = await Promise.race(calls).catch((error) => error);
  controller.abort();
  await Promise.allSettled(calls);
  assert.ok(error instanceof BusyError && error.retryable && error.retryAfterMs > 0, error);
});

test("invalid arguments are refused, and the client stays usable", async () => {
  const megabytes = Array.from({ length: 65 }, () => new Uint8Array(1 << 20));
  for (const [name, params, options, expected] of [
    [FAULT, {}, { deadline: 2 }, /unknown option deadline; the options are deadlineMs/],
    [FAULT, {}, { deadlineMs: Number.NaN }, RangeError],
    [FAULT, {}, { priority: "urgent" }, /urgent/],
    [FAULT, {}, { traceparent: "x" }, { code: "invalid-params" }],
    [FAULT, {}, { blobs: ["text"] }, TypeError],
    [FAULT, {}, { blobs: megabytes }, { code: "too-large" }],
    [FAULT, { image: new Uint8Array((64 << 20) + 1) }, {}, { code: "too-large" }],
    ["no slash", {}, {}, { code: "unknown-function" }],
    [undefined, {}, {}, TypeError],
  ]) {
    await assert.rejects(client.call(name, params, options), expected);
  }
  await client.call(FAULT, {}, { deadlineMs: 2 ** 40 });
});

test("a priority needs the token's right", async () => {
  const row = cluster.runCommand("credentials", "issue", "tablet-1", "--prefix", "/test");
  const [, token] = row.split(",");
  const ownClient = new Client(cluster.edges, { caFile, token });
  await ownClient.call(FAULT, buildParams(), { priority: "low" });
  await assert.rejects(ownClient.call(FAULT, {}, { priority: "high" }), { code: "forbidden" });
  await ownClient.close();
});

test("invalid settings are refused", () => {
  const token = "token";
  for (const [edges, options, expected] of [
    [[], {}, /1 to 64 edge routers/],
    ["localhost", {}, /neither HOST:PORT nor/],
    ["http://localhost:1", { token }, /has no TLS/],
    ["localhost:1", { token: "" }, /token must be/],
    ["localhost:1", { caFile }, /caFile needs a token/],
    ["localhost:1", { caFile: import.meta.filename, token }, /not a certificate/],
    ["localhost:1", { silenceTimeoutMs: 0.2 }, RangeError],
  ]) {
    assert.throws(() => new Client(edges, options), expected);
  }
});

test("a failure to connect names its cause", async () => {
  const token = readFileSync(join(cluster.dataDirectory, "credentials/call.token"), "utf8");
  await assert.rejects(new Client(cluster.edges, { token }).call(FAULT, {}), {
    code: "unavailable",
    message: /cannot connect to the edge router at https:.*certificate/,
  });
});

test("close waits for pending calls and refuses new ones", async () => {
  const token = readFileSync(join(cluster.dataDirectory, "credentials/call.token"), "utf8");
  const ownClient = new Client(`https://${cluster.edges[0]}`, { caFile, token });
  let result;
  ownClient.call(FAULT, buildParams({ run_ms: 200 })).then((value) => {
    result = value;
  });
  const closure = ownClient.close();
  await assert.rejects(ownClient.call(FAULT, {}), /the client is closed/);
  await closure;
  await new Promise(setImmediate);
  assert.equal(result.state, "finished");
  await ownClient.close();
});

test("a process lives until its calls end, and then exits without close", async () => {
  const script = `
    const client = require("nearfield").Client.fromDataDirectory(process.argv[1]);
    client.call("${FAULT}", { run_ms: 500 }).then((result) => console.log(result.state));`;
  const { stdout } = await promisify(execFile)(
    process.execPath,
    ["--input-type=commonjs", "--eval", script, cluster.dataDirectory],
    { cwd: import.meta.dirname, timeout: 60_000 },
  );
  assert.equal(stdout, "finished\n");
});
