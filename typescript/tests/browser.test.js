// What the conformance suite does not cover: a page's own types and restrictions.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, test } from "node:test";
import { openPage } from "./browser.js";
import { startCluster } from "./cluster.js";

let cluster;
let browser;

before(async () => {
  browser = await openPage('export * from "nearfield";');
  const { origin } = new URL(browser.page.url());
  cluster = await startCluster("--set", `cors_origins=["${origin}"]`);
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

for (const hasWebCrypto of [true, false]) {
  test(`a canvas is a blob ${hasWebCrypto ? "with" : "without"} Web Crypto`, async () => {
    await browser.page.reload();
    const { bytes, digests } = await browser.page.evaluate(
      async ([edges, hasWebCrypto]) => {
        if (!hasWebCrypto) {
          delete Crypto.prototype.subtle;
        }
        const canvas = new OffscreenCanvas(64, 64);
        canvas.getContext("2d").fillText(Math.random(), 0, 32);
        const file = new File([await canvas.convertToBlob()], "label.png");
        const buffer = new Uint8Array(await file.arrayBuffer());
        const bytes = [...buffer];
        const client = new nearfield.Client(edges);
        const replies = [file, buffer].map((image) =>
          client.call("/test/hash-blob", { image, crop: new DOMRect(0, 0, 8, 8) }),
        );
        buffer.fill(0);
        const results = await Promise.all(replies);
        return { bytes, digests: results.map(({ content }) => new TextDecoder().decode(content)) };
      },
      [cluster.edges, hasWebCrypto],
    );
    const expected = createHash("sha256").update(Buffer.from(bytes)).digest("hex");
    assert.deepEqual(digests, [expected, expected]);
  });
}

test("a Web Worker imports the package without a bundler", async () => {
  const source = `
    import { Client } from "${browser.page.url()}dist/browser.js";
    const result = await new Client(${JSON.stringify(cluster.edges)}).call("/test/fault", {});
    postMessage(result.function);`;
  const message = await browser.page.evaluate((source) => {
    const url = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
    const worker = new Worker(url, { type: "module" });
    return new Promise((resolve) => {
      worker.onmessage = ({ data }) => resolve(data);
    });
  }, source);
  assert.equal(message, "/test/fault");
});

test("a page of another origin is told about cors_origins", async () => {
  await browser.page.goto(browser.page.url().replace("127.0.0.1", "localhost"));
  const message = await browser.page.evaluate(
    (edges) => new nearfield.Client(edges).call("/test/fault", {}).catch((error) => error.message),
    cluster.edges,
  );
  assert.match(message, /cors_origins does not list http:\/\/localhost:/);
});
