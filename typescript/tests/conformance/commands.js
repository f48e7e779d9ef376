// Executes the commands of conformance/README.md, in Node.js and in a page.

import { CallError, canonicalize, Reference, Result } from "nearfield";

const encodeHex = (bytes) => Array.from(bytes, (x) => x.toString(16).padStart(2, "0")).join("");

function decodeText(hex) {
  const bytes = Uint8Array.from(hex.match(/\w\w/g) ?? [], (pair) => Number.parseInt(pair, 16));
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
}

async function parseOptions([deadlineMs, ...fields], readFile) {
  const options = { deadlineMs: Number(deadlineMs) };
  for (const field of fields) {
    const [, name, value] = /^(\w+)=(.*)$/.exec(field);
    if (name === "blob" || name === "reference") {
      const input = name === "blob" ? await readFile(value) : new Reference(value);
      options.blobs = [...(options.blobs ?? []), input];
    } else {
      options[name] = name === "content" ? JSON.parse(value) : value;
    }
  }
  return options;
}

async function measureCalls(client, name, byteCount, callCount) {
  const image = new Uint8Array(byteCount).fill(120);
  const times = [];
  while (times.length < callCount) {
    crypto.getRandomValues(image.subarray(0, 16));
    const startTime = performance.now();
    await client.call(name, { image });
    times.push(Math.round(1000 * (performance.now() - startTime)));
  }
  return times;
}

function describeReply(reply) {
  if (reply instanceof Result) {
    const { content, version, paramsSha256, source, site } = reply;
    return ["result", encodeHex(content), version, paramsSha256, source, site];
  }
  if (reply instanceof Reference) {
    return ["result", encodeHex(new TextEncoder().encode(reply)), reply.version, null, null, null];
  }
  return ["status", reply?.state ?? "cancelled"];
}

export async function executeCommand(client, line, printLine, readFile) {
  const [command, id, ...fields] = line.split(" ");
  const printReply = (kind, ...values) =>
    printLine([kind, id, ...values.map((value) => String(value ?? "") || "-")].join(" "));
  try {
    if (command === "canonicalize") {
      printReply("canonical", encodeHex(canonicalize(decodeText(fields[0]))));
    } else if (command === "measure") {
      const [name, byteCount, callCount] = fields;
      printReply("times", ...(await measureCalls(client, name, +byteCount, +callCount)));
    } else {
      const [name, paramsHex, ...optionFields] = fields;
      const options = await parseOptions(optionFields, readFile);
      if (command === "call") {
        options.onProgress = ({ fraction }) => printReply("progress", fraction);
      }
      printReply(...describeReply(await client[command](name, decodeText(paramsHex), options)));
    }
  } catch (error) {
    if (!(error instanceof CallError)) {
      throw error;
    }
    printReply("error", error.code, error.retryable);
  }
}
