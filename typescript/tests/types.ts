// Only compiled: the installed package's declarations must accept a typical caller.

import { BusyError, Client, type Reference } from "nearfield";

export async function readLabel(image: Blob, signal: AbortSignal): Promise<string | number | null> {
  const client = new Client(["edge-0:8080"], { token: "token" });
  try {
    const crop: Reference = await client.call("/ocr/crop", { image }, { content: false, signal });
    const reply = await client.submit("/ocr/read", { crop });
    return reply.state === "finished" ? reply.parseJson<{ text: string }>().text : reply.fraction;
  } catch (error) {
    return error instanceof BusyError ? error.retryAfterMs : null;
  }
}
