# The browser client converted invalid arguments silently

**Found by** an independent model's test of the clients. A page passed an `ArrayBuffer` to `sendInput()`. All 6 taps were acknowledged, and the avatar had none.

**Cause.** Emscripten's bindings read `.length` and convert each element, so a buffer became an empty payload. Likewise NaN became a budget or time of 0, `null` a coordinate of 0,
and a head offset of 33 m wrapped around.

**Fix.** `arguments.ts` takes the bytes of any buffer or view, for `joinPayload` too, and throws `invalid_argument` for any other type and for a number that the core cannot represent.

**Test.** `browser.Browser.takes_the_bytes_of_any_buffer_and_refuses_other_arguments`.

**Cost.** A page that passed a plain array must pass a `Uint8Array`, as its type always demanded.
