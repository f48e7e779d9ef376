// Makes calls from JavaScript: one JSON request per line of standard input, one reply per line of output.
//
// Usage: node caller.js tcp NDN_ADDRESS
//        node caller.js fetch|events|websocket HTTP_ADDRESS PAGE_ORIGIN
// Input files are in the working directory, which PAGE_ORIGIN serves. CHROMIUM names the browser.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { TcpTransport } from "@ndn/node-transport";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { callOverNdn, timeCall } from "./ndn_call.js";

const [transport, edge, origin] = process.argv.slice(2);

/** @param {(request: { name: string, paramsFile: string }) => Promise<unknown>} call */
async function serveRequests(call) {
  console.log("ready");
  for await (const line of createInterface({ input: process.stdin })) {
    console.log(JSON.stringify(await call(JSON.parse(line))));
  }
}

async function serveFromNode() {
  const { hostname, port } = new URL(`tcp://${edge}`);
  const face = await TcpTransport.createFace({}, hostname, Number(port));
  await serveRequests(async ({ name, paramsFile }) => {
    const params = await readFile(paramsFile, "utf8");
    return timeCall(() => callOverNdn(name, params));
  });
  face.close();
}

async function serveFromBrowser() {
  const script = `${transport}.js`;
  const entryPoints = [fileURLToPath(new URL("page.js", import.meta.url))];
  await build({ entryPoints, outfile: script, bundle: true, format: "esm" });
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  try {
    const page = await browser.newPage();
    await page.goto(origin);
    const call = await page.evaluateHandle(
      async ([url, ...connection]) => (await import(url)).connectPage(...connection),
      [`${origin}/${script}`, transport, edge],
    );
    await serveRequests((request) => call.evaluate((pageCall, input) => pageCall(input), request));
  } finally {
    await browser.close();
  }
}

await (transport === "tcp" ? serveFromNode() : serveFromBrowser());
