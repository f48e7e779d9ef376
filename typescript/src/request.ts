import type { Content, Request } from "../generated/core.js";
import { loadCore } from "./core.js";
import { CallError } from "./errors.js";
import { type CallOptions, checkMilliseconds, type Method } from "./options.js";
import { createTemplate, getTypeName, type Input, isInput, type Params } from "./params.js";
import type { Platform } from "./platform.js";
import { Reference, Result } from "./replies.js";

const DEFAULT_DEADLINE_MS = 120_000;

interface HashedBlob {
  content: Content;
  sha256: Uint8Array;
}

/**
 * Returns the canonical CBOR of `params`. Two calls to a function merge if these bytes are equal.
 * A `Blob` cannot be read synchronously, so pass its bytes instead.
 */
export function canonicalize(params: Params): Uint8Array {
  const core = loadCore();
  const encoded = createTemplate(params).encode((input) => {
    if (input instanceof Reference || input instanceof Result) {
      return getReference(input).sha256;
    }
    if (isBlob(input)) {
      throw new CallError("invalid-params", "canonicalize cannot read a Blob; pass its bytes");
    }
    return encodeHex(core.computeSha256(viewBytes(input)));
  });
  return core.canonicalizeParams(encoded);
}

/**
 * @internal Builds a request, which the caller must free. It copies `params` and all byte arrays
 * before its first `await`, so the caller may reuse them at once.
 */
export async function buildRequest(
  platform: Platform,
  method: Method,
  functionName: string,
  params: Params,
  options: CallOptions,
): Promise<Request> {
  const core = loadCore();
  const startTime = performance.now();
  const { deadlineMs = DEFAULT_DEADLINE_MS, version, traceparent, priority = "normal" } = options;
  const { content = true, detach = false, uploadOnDemand = false } = options;
  checkMilliseconds("deadlineMs", deadlineMs, 0);
  if (typeof functionName !== "string") {
    throw new TypeError(`the function name must be a string, not ${typeof functionName}`);
  }
  const template = createTemplate(params);
  const loaded = new Map<Input, HashedBlob | Reference>();
  const contents: Content[] = [];
  let byteCount = 0;
  let request: Request | undefined;

  async function loadInput(input: Input): Promise<void> {
    if (!isInput(input)) {
      throw new TypeError(`blobs cannot contain a value of type ${getTypeName(input)}`);
    }
    if (input instanceof Reference || input instanceof Result) {
      loaded.set(input, getReference(input));
      return;
    }
    byteCount += isBlob(input) ? input.size : input.byteLength;
    core.Content.checkSize(byteCount);
    const bytes = viewBytes(isBlob(input) ? await input.arrayBuffer() : input);
    const digest = platform.computeSha256(bytes);
    const content = new core.Content(bytes);
    contents.push(content);
    loaded.set(input, { content, sha256: await digest });
  }

  try {
    const inputs = new Set([...template.inputs, ...(options.blobs ?? [])]);
    // All must settle before `contents` is freed.
    for (const outcome of await Promise.allSettled([...inputs].map(loadInput))) {
      if (outcome.status === "rejected") {
        throw outcome.reason;
      }
    }
    const encoded = template.encode((input) => {
      const { sha256 } = loaded.get(input) as HashedBlob | Reference;
      return typeof sha256 === "string" ? sha256 : encodeHex(sha256);
    });
    const fields = { method, version, traceparent, priority, content, detach, uploadOnDemand };
    request = new core.Request(functionName, encoded, JSON.stringify(fields));
    for (const input of loaded.values()) {
      if (input instanceof Reference) {
        request.addReference(input.toString());
      } else {
        request.addBlob(input.content, input.sha256);
      }
    }
    request.setDeadline(deadlineMs - (performance.now() - startTime));
    return request;
  } catch (error) {
    request?.free();
    throw error;
  } finally {
    for (const content of contents) {
      content.free();
    }
  }
}

function getReference(input: Reference | Result): Reference {
  return input instanceof Result ? input.reference : input;
}

function isBlob(input: Input): input is Blob {
  return "arrayBuffer" in input;
}

function viewBytes(input: Uint8Array | Uint8ClampedArray | ArrayBuffer): Uint8Array {
  return ArrayBuffer.isView(input)
    ? new Uint8Array(input.buffer, input.byteOffset, input.byteLength)
    : new Uint8Array(input);
}

function encodeHex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
