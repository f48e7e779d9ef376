// The conformance driver of the package in Chromium.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { openPage } from "../browser.js";

const [edges, , token] = process.argv.slice(2);
const { page, close } = await openPage(
  'export * from "nearfield"; export * from "./conformance/commands.js";',
);
try {
  await page.exposeFunction("printLine", console.log);
  await page.exposeFunction("readBase64", (path) => readFile(path, "base64"));
  const client = await page.evaluateHandle(
    ([edges, token]) => new nearfield.Client(edges.split(","), { token }),
    [edges, token],
  );
  for await (const line of createInterface({ input: process.stdin })) {
    client.evaluate((client, line) => {
      const readBlob = async (path) =>
        (await fetch(`data:;base64,${await readBase64(path)}`)).blob();
      return nearfield.executeCommand(client, line, printLine, readBlob);
    }, line);
  }
  await client.evaluate((client) => client.close());
} finally {
  await close();
}
