// Runs the package in Chromium, which CHROMIUM names or PATH contains.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { build } from "esbuild";
import { chromium } from "playwright-core";

/**
 * Bundles `source` as an application would, and opens a page that has its exports in the global
 * `nearfield`. Its server also has the package's own files.
 * The page ignores certificate errors, since it cannot be given a cluster's CA.
 */
export async function openPage(source) {
  const { outputFiles } = await build({
    stdin: { contents: source, resolveDir: import.meta.dirname },
    bundle: true,
    globalName: "nearfield",
    write: false,
  });
  const server = createServer(({ url }, response) => {
    const isScript = url.endsWith(".js");
    response.setHeader("Content-Type", `text/${isScript ? "javascript" : "html"}; charset=utf-8`);
    if (/^\/(dist|generated)\/[\w-]+\.js$/.test(url)) {
      response.end(readFileSync(new URL(`..${url}`, import.meta.resolve("nearfield"))));
    } else {
      response.end(isScript ? outputFiles[0].text : '<script src="/bundle.js"></script>');
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  });
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`http://127.0.0.1:${server.address().port}/`);
  return { page, close: () => browser.close().finally(() => server.close()) };
}
