// The three ways in which a web page calls a function: fetch, server-sent events and NDN over WebSocket.

import { WsTransport } from "@ndn/ws-transport";
import { callOverNdn, timeCall } from "./ndn_call.js";

const MAX_STRING_BODY_LENGTH = 100_000;

/** @typedef {import("./ndn_call.js").Reply} Reply */

/**
 * @param {string} params JSON
 * @param {Blob | null} blob
 */
function buildBody(params, blob) {
  if (blob === null) {
    // Chromium sends a large Blob in half the time of a string, but a small one more slowly.
    return params.length > MAX_STRING_BODY_LENGTH ? new Blob([params]) : params;
  }
  const form = new FormData();
  form.append("params", params);
  form.append("blob", blob);
  return form;
}

/**
 * @param {string} url
 * @param {BodyInit} body
 * @returns {Promise<Reply>}
 */
async function callWithFetch(url, body) {
  const response = await fetch(url, { method: "POST", body });
  return { content: await response.text(), isResult: response.ok };
}

/**
 * EventSource cannot send a body, so this reads the event stream from fetch.
 * @param {string} url
 * @param {BodyInit} body
 * @returns {Promise<Reply>}
 */
async function callWithEvents(url, body) {
  const response = await fetch(url, {
    method: "POST",
    body,
    headers: { Accept: "text/event-stream" },
  });
  if (!response.ok || response.body === null) {
    return { content: await response.text(), isResult: false };
  }
  let progressCount = 0;
  let partialEvent = "";
  for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
    const events = (partialEvent + text).split("\n\n");
    partialEvent = events.pop() ?? "";
    for (const event of events) {
      const [, type, data] = /^event: (\w+)\ndata: (.*)$/s.exec(event) ?? [];
      if (type === "progress") {
        progressCount += 1;
      } else {
        const isResult = type === "result";
        return { content: isResult ? JSON.parse(data).text : data, isResult, progressCount };
      }
    }
  }
  throw new Error("the event stream ended without a reply");
}

/**
 * Connects, and returns a function that calls `name` with the inputs that the page's own server holds.
 * @param {string} transport
 * @param {string} edge HTTP address
 */
export async function connectPage(transport, edge) {
  if (transport === "websocket") {
    await WsTransport.createFace({}, `ws://${edge}/v1/ndn`);
  }
  /** @param {{ name: string, paramsFile: string, blobFile: string | null }} request */
  return async ({ name, paramsFile, blobFile }) => {
    const params = await (await fetch(paramsFile)).text();
    const blob = blobFile === null ? null : await (await fetch(blobFile)).blob();
    if (transport === "websocket") {
      return timeCall(() => callOverNdn(name, params));
    }
    const call = transport === "events" ? callWithEvents : callWithFetch;
    return timeCall(() => call(`http://${edge}/v1/call${name}`, buildBody(params, blob)));
  };
}
