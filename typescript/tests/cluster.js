// Runs `nearfield up` for tests. NEARFIELD_BINARY names the executable.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = process.env.NEARFIELD_BINARY ?? "nearfield";
const FUNCTIONS_FILE =
  process.env.NEARFIELD_TEST_FUNCTIONS ??
  join(import.meta.dirname, "../../conformance/functions.toml");

export async function startCluster(...options) {
  const directory = mkdtempSync(join(tmpdir(), "nearfield-"));
  const dataDirectory = join(directory, "data");
  const paths = ["--data-dir", dataDirectory, "--functions", FUNCTIONS_FILE];
  const child = spawn(BINARY, ["up", "--compute-nodes", "3", ...paths, ...options], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const inventory = join(dataDirectory, "cluster.json");
  while (!existsSync(inventory)) {
    assert.equal(child.exitCode, null, "`nearfield up` failed");
    await sleep(20);
  }
  const nodes = JSON.parse(readFileSync(inventory, "utf8")).nodes;
  return {
    dataDirectory,
    edges: nodes.filter(({ role }) => role === "edge").map((node) => node.http_address),
    runCommand: (...command) =>
      execFileSync(BINARY, [...command, "--data-dir", dataDirectory], { encoding: "utf8" }),
    async stop() {
      child.kill();
      await once(child, "exit");
      rmSync(directory, { recursive: true });
    },
  };
}
