// Writes parameters as JSON, which the core then canonicalizes. JSON.stringify would give unequal
// values one identity: it writes null for NaN, and {} for any Set or Blob.

import { CallError } from "./errors.js";
import { Reference, Result } from "./replies.js";

/** What supplies a blob. Inside parameters, it stands for its hex SHA-256. */
export type Input = Uint8Array | Uint8ClampedArray | ArrayBuffer | Blob | Reference | Result;

/** An object or a `Map`, JSON text, or JSON or CBOR bytes. */
export type Params = object | string | Uint8Array;

/** The core's limit. Here it also ends the recursion into an object that contains itself. */
const MAX_DEPTH = 64;
const BINARY_TYPES = new Set(["Uint8Array", "Uint8ClampedArray", "ArrayBuffer", "Blob", "File"]);

/** A snapshot of parameters, in which the digests of `inputs` are still missing. */
export interface ParamsTemplate {
  inputs: Input[];
  encode(getHexDigest: (input: Input) => string): Uint8Array;
}

/** Unlike `instanceof`, this also recognizes values from another frame or `vm` context. */
export function getTypeName(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

export function isInput(value: unknown): value is Input {
  return (
    value instanceof Reference || value instanceof Result || BINARY_TYPES.has(getTypeName(value))
  );
}

export function createTemplate(params: Params): ParamsTemplate {
  if (getTypeName(params) === "Uint8Array") {
    const bytes = new Uint8Array(params as Uint8Array);
    return { inputs: [], encode: () => bytes };
  }
  const writer = new JsonWriter();
  if (typeof params === "string") {
    // TextEncoder would replace every unpaired surrogate with the same character.
    if (/\p{Surrogate}/u.test(params)) {
      throw writer.createError("the text has an unpaired surrogate");
    }
    writer.text = params;
  } else if (isInput(params)) {
    throw writer.createError("a blob needs a key, as in { image: blob }");
  } else {
    writer.writeValue(params);
  }
  return {
    inputs: writer.parts.map(({ input }) => input),
    encode(getHexDigest) {
      const parts = writer.parts.map(({ prefix, input }) => `${prefix}"${getHexDigest(input)}"`);
      return new TextEncoder().encode(parts.join("") + writer.text);
    },
  };
}

class JsonWriter {
  /** Each input with the text before it. `text` follows the last one. */
  readonly parts: { prefix: string; input: Input }[] = [];
  text = "";
  readonly #path: (string | number)[] = [];

  createError(reason: string): CallError {
    const subscripts = this.#path.map((key) => `[${JSON.stringify(key)}]`);
    return new CallError("invalid-params", `params${subscripts.join("")}: ${reason}`);
  }

  writeValue(value: unknown): void {
    if (value === null || typeof value === "boolean" || typeof value === "bigint") {
      this.text += value;
    } else if (typeof value === "string") {
      this.text += JSON.stringify(value);
    } else if (typeof value === "number") {
      this.#writeNumber(value);
    } else if (typeof value !== "object") {
      throw this.createError(`${typeof value} is not a parameter type`);
    } else if (isInput(value)) {
      this.parts.push({ prefix: this.text, input: value });
      this.text = "";
    } else if (Array.isArray(value) || (ArrayBuffer.isView(value) && "length" in value)) {
      this.#writeContainer("[]", (value as unknown[]).entries());
    } else if (value instanceof Map) {
      this.#writeContainer("{}", value);
    } else if (isPlainObject(value)) {
      this.#writeContainer("{}", Object.entries(value));
    } else {
      this.#writeInstance(value);
    }
  }

  #writeNumber(value: number): void {
    if (!Number.isFinite(value)) {
      throw this.createError(`${value} is not a finite number`);
    }
    // Without an exponent, 1e20 would be an integer literal that exceeds 64 bits.
    const isLarge = Math.abs(value) > Number.MAX_SAFE_INTEGER;
    this.text += Object.is(value, -0) ? "-0" : isLarge ? value.toExponential() : value;
  }

  /** An instance may keep its state in private fields, so only `toJSON` can describe it. */
  #writeInstance(value: object): void {
    const json = "toJSON" in value && typeof value.toJSON === "function" ? value.toJSON() : null;
    if (json === null || json === value) {
      const type = value.constructor?.name || getTypeName(value);
      throw this.createError(
        `this ${type} has no JSON form; convert it to a plain object or array`,
      );
    }
    this.writeValue(json);
  }

  #writeContainer(brackets: "[]" | "{}", entries: Iterable<[string | number, unknown]>): void {
    if (this.#path.length === MAX_DEPTH) {
      throw this.createError(`nesting exceeds ${MAX_DEPTH} levels`);
    }
    this.text += brackets[0];
    let separator = "";
    for (const [key, value] of entries) {
      if (brackets === "[]") {
        this.text += separator;
      } else if (typeof key !== "string") {
        throw this.createError(`key ${String(key)} is not a string`);
      } else if (value === undefined) {
        continue;
      } else {
        this.text += `${separator}${JSON.stringify(key)}:`;
      }
      separator = ",";
      this.#path.push(key);
      this.writeValue(value);
      this.#path.pop();
    }
    this.text += brackets[1];
  }
}

function isPlainObject(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return (
    prototype === null ||
    (Object.getPrototypeOf(prototype) === null && prototype.constructor?.name === "Object")
  );
}
