// The conformance driver of the package in Node.js.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { Client } from "nearfield";
import { executeCommand } from "./commands.js";

const [edges, caFile, token] = process.argv.slice(2);
const client = new Client(edges.split(","), { caFile, token });
for await (const line of createInterface({ input: process.stdin })) {
  executeCommand(client, line, console.log, readFile);
}
await client.close();
