# Open finds in the client and the browser

**Found by** an independent model's test of the clients, on real processes, each with a control. The causes come from reading, and no fix was tried.
[Known issues](../../../docs/known-issues.md) lists both. That test's fixed finds have their own files.

| Symptom | Suspected cause | Proposed fix |
| --- | --- | --- |
| Four synchronous decoders whose `destroy` takes 1.5 s: a recovery 300 ms after a handover takes 2.4 s. | `Presenter::run_work` does not check `can_create_decoder()` for second renderings, and `ApplicationCodec::create_decoder` then awaits all destructions on the video thread. | Check it, and keep a decoder free for a twin. |
| A paused handle with `decode_frame` holds a drain until its deadline. | Only `get_frame` decodes for it, so the gate has no pair. | Switch without the gate. |
