// Calls a function with unmodified NDNts, in Node.js or in a browser.

import { consume } from "@ndn/endpoint";
import { Interest } from "@ndn/packet";

const CONTENT_TYPE_NACK = 3;
const DEADLINE_MS = 60_000;

/** @typedef {{ content: string, isResult: boolean, progressCount?: number }} Reply */

/**
 * Sends one Interest over the default forwarder's uplink.
 * @param {string} name
 * @param {string} params JSON
 * @returns {Promise<Reply>}
 */
export async function callOverNdn(name, params) {
  const interest = new Interest(
    name,
    Interest.MustBeFresh,
    Interest.Lifetime(DEADLINE_MS),
    new TextEncoder().encode(params),
  );
  await interest.updateParamsDigest();
  const data = await consume(interest);
  return {
    content: new TextDecoder().decode(data.content),
    isResult: data.contentType !== CONTENT_TYPE_NACK,
  };
}

/** @param {() => Promise<Reply>} call */
export async function timeCall(call) {
  const start = performance.now();
  const reply = await call();
  return { ...reply, seconds: (performance.now() - start) / 1000 };
}
