// What both entry points export, besides their own Client.

export { BusyError, CallError, type ErrorCode } from "./errors.js";
export type {
  CallOptions,
  CancelOptions,
  ClientOptions,
  LookupOptions,
  SubmitOptions,
} from "./options.js";
export type { Input, Params } from "./params.js";
export {
  type Progress,
  Reference,
  Result,
  type Source,
  type Stage,
  type Status,
} from "./replies.js";
export { canonicalize } from "./request.js";
