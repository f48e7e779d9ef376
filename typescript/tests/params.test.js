import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { CallError, canonicalize, Reference } from "nearfield";

const computeHexDigest = (text) => createHash("sha256").update(text).digest("hex");

test("a value has the identity of its JSON text", () => {
  const bytes = new TextEncoder().encode("abcd");
  for (const [value, json] of [
    [-0, "-0.0"],
    [0.1 + 0.2, "0.30000000000000004"],
    [1e20, "1e20"],
    [2 ** 53, "9007199254740992"],
    [2n ** 64n - 1n, "18446744073709551615"],
    ['Å"\n😀', '"\\u00c5\\"\\n\\ud83d\\ude00"'],
    [{ b: null, absent: undefined, a: [true] }, '{"a":[true],"b":null}'],
    [new Map([["a", 1]]), '{"a":1}'],
    [JSON.parse('{"__proto__":1,"toJSON":2}'), '{"__proto__":1,"toJSON":2}'],
    [runInNewContext("({ a: [new Int32Array([1])] })"), '{"a":[[1]]}'],
    [new Float32Array([0.5]), "[0.5]"],
    [new BigInt64Array([-(2n ** 63n)]), "[-9223372036854775808]"],
    [new Date(0), '"1970-01-01T00:00:00.000Z"'],
    [bytes.subarray(1, 3), `"${computeHexDigest("bc")}"`],
    [bytes.buffer, `"${computeHexDigest("abcd")}"`],
    [Buffer.from("abcd"), `"${computeHexDigest("abcd")}"`],
  ]) {
    assert.deepEqual(canonicalize({ v: value }), canonicalize(`{"v":${json}}`), json);
  }
});

test("bytes are JSON or CBOR", () => {
  const cbor = Uint8Array.of(0xa1, 0x61, 0x76, 0x01);
  assert.deepEqual(canonicalize(cbor), cbor);
  assert.deepEqual(canonicalize(Buffer.from('{"v": 1.0}')), cbor);
});

test("a value that JSON would make equal to another is refused with its path", () => {
  const cycle = {};
  cycle.next = cycle;
  class Crop {
    #x = 1;
    get x() {
      return this.#x;
    }
  }
  for (const value of [
    Number.NaN,
    Number.POSITIVE_INFINITY,
    undefined,
    () => {},
    Symbol(),
    new Set([1]),
    new Map([[1, 1]]),
    new Crop(),
    Object.create({ inherited: 1 }),
    new Date(Number.NaN),
    new DataView(new ArrayBuffer(1)),
    Promise.resolve(1),
    cycle,
  ]) {
    const expected = { code: "invalid-params", message: /^params\["v"\]\[0\]/ };
    assert.throws(() => canonicalize({ v: [value] }), expected);
  }
});

test("invalid parameters throw CallError", () => {
  for (const params of [
    [],
    null,
    1,
    { v: 2n ** 64n },
    { v: "\ud800" },
    '{"v":"\ud800"}',
    new Blob(),
  ]) {
    assert.throws(
      () => canonicalize(params),
      (error) => error instanceof CallError && error.code === "invalid-params",
    );
  }
  assert.throws(() => canonicalize({ v: "x".repeat(16 << 20) }), { code: "too-large" });
  assert.throws(() => new Reference("not a reference"), CallError);
});
