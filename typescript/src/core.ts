import * as core from "../generated/core.js";
import coreBase64 from "../generated/core-base64.js";

let isLoaded = false;

/** Returns the WebAssembly core, which it compiles on first use. */
export function loadCore(): typeof core {
  if (!isLoaded) {
    const text = atob(coreBase64);
    const module = new Uint8Array(text.length);
    for (let index = 0; index < text.length; index++) {
      module[index] = text.charCodeAt(index);
    }
    core.initSync({ module });
    isLoaded = true;
  }
  return core;
}
