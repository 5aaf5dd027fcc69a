# The browser client assumed that nothing else changes

**Found by** independent models' tests of the public interfaces and of the dependencies.

| Symptom | Cause | Fix | Test, in `browser.Browser` |
| --- | --- | --- | --- |
| After an application's own draw call, `drawEye()` drew nothing, and `setFrame()` overwrote its texture. | The painter bound its program and texture only once. | Each call sets the state that it depends on, and restores it. | `draws_an_eye_in_any_state_of_a_shared_context_and_restores_it` |
| `getFrame()` could throw. | It made a view of the module's memory before calls that may grow it. | The view comes last. | `returns_a_frame_although_the_memory_grows_during_the_call` |
| A page only reported `no_reply` for an edge on port 6000. | Browsers refuse such candidates silently. | The edge, `client-settings --browser` and the page's console name the port. It is no error, since native clients and some browsers reach it. | `names_a_port_that_browsers_block`, and `operations.test_a_port_that_browsers_block_is_named` |

**Cost.** About 15 queries of the WebGL state per draw call. An application that relied on the viewport that `draw()` left must set its own.
