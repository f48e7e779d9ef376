import { loadCore } from "./core.js";

/** A sign that the execution is advancing. */
export interface Progress {
  /** The completed fraction, from 0 to 1, if the function reports one. */
  readonly fraction: number | null;
}

/** The state of work that has no outcome yet. */
export interface Status extends Progress {
  readonly state: "queued" | "running";
  readonly version: string;
}

export type Source = "run" | "merged" | "stored" | "cached";
export type Stage = "upload" | "queue" | "claim" | "run" | "store";

/** @internal */
export type ResultFields = Omit<Result, "content" | "reference" | "parseJson">;

/** A function's output, with the identity that it was computed from. */
export class Result {
  /** Tells a result from a {@link Status}. */
  declare readonly state: "finished";
  declare readonly function: string;
  declare readonly version: string;
  declare readonly paramsSha256: string;
  declare readonly source: Source;
  /** The node that ran the function, read the stored result, or had it cached. */
  declare readonly node: string;
  /** The site that computed the result, if the function has `scope = "site"`. */
  declare readonly site: string | null;
  /** Empty unless `source` is `run` or `merged`. */
  declare readonly stageTimesMs: Partial<Record<Stage, number>>;
  readonly content: Uint8Array;
  readonly #parametersDigest: Uint8Array;

  /** @internal */
  constructor(fields: ResultFields, content: Uint8Array, parametersDigest: Uint8Array) {
    Object.assign(this, fields);
    this.content = content;
    this.#parametersDigest = parametersDigest;
  }

  /** The reference under which another call can use `content` without uploading it. */
  get reference(): Reference {
    const { createReference } = loadCore();
    return new Reference(
      createReference(this.function, this.version, this.#parametersDigest, this.content),
    );
  }

  /** Decodes `content` with `JSON.parse`, which rounds integers above 2^53. */
  // biome-ignore lint/suspicious/noExplicitAny: the default matches that of JSON.parse.
  parseJson<T = any>(reviver?: (key: string, value: unknown) => unknown): T {
    return JSON.parse(new TextDecoder().decode(this.content), reviver);
  }
}

/** Names a saved result. Inside parameters it stands for the result's SHA-256, and supplies it. */
export class Reference {
  /** Tells a reference from a {@link Status}. */
  readonly state = "finished";
  declare readonly function: string;
  declare readonly version: string;
  /** The SHA-256 of the result's content, in hex. */
  declare readonly sha256: string;
  /** The length of the result's content, in bytes. */
  declare readonly length: number;
  readonly #text: string;

  /** Parses the text from {@link toString}. */
  constructor(text: string) {
    Object.assign(this, JSON.parse(loadCore().parseReference(String(text))));
    this.#text = String(text);
  }

  toString(): string {
    return this.#text;
  }

  toJSON(): string {
    return this.#text;
  }
}
