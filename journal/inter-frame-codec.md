# The lossless inter-frame codec

## Problem

`tile` takes 2,500 bytes for a 128x72 frame, and 3,700 on the wire with one parity shard. That saturates a city's network.
The goals were at most 1,500 wire bytes, and an encoder that costs at most 2 µs more than `tile` with cold caches.

A prototype on 174,000 frames of a real rush hour, with the renderer's exact camera as its shift, gave these mean bytes:
`tile` 2,327; shifted residual 1,072; with three modes per tile 888; with a tone table 618 (804 at reference age 2, and 1,054
at age 4). It took 4.6 to 6.5 µs. Near-lossless coding saved only 4% to 9% more. Those runs were not repeated, and the frames
below are other frames.

## Ideas, each alone

Mean bytes of 7,200 scripted frames: street, tram and crowd, with the load generator's head motion, taps and auto-exposure.

| Reference age | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Difference from the unshifted reference | 2,408 | 3,795 | 5,600 | 7,724 |
| Only the shift, rounded from the pose | 1,928 | 2,775 | 3,858 | 5,093 |
| Only the shift, searched around the pose | 1,360 | 2,090 | 3,190 | 4,475 |
| Only the tone table | 1,766 | 2,755 | 4,044 | 5,708 |
| Only the four modes | 1,269 | 1,677 | 2,004 | 2,232 |
| **All** | **423** | **537** | **728** | **941** |
| All but the shift | 1,126 | 1,525 | 1,849 | 2,076 |
| All but the search | 740 | 932 | 1,126 | 1,316 |
| All but the tone table | 670 | 880 | 1,157 | 1,439 |
| All but the modes | 566 | 713 | 990 | 1,418 |
| All but the spatial mode | 435 | 561 | 788 | 1,089 |
| All but the unshifted mode | 472 | 587 | 774 | 984 |
| All but the vertical mode | 446 | 563 | 760 | 981 |
| All, with a horizontal mode for the vertical one | 442 | 556 | 746 | 951 |
| All, with a mask tree whose root has 35 bytes, not 5 | 434 | 546 | 733 | 945 |
| All, with tone entries that need two votes | 434 | 550 | 743 | 957 |
| All, with masks transposed into 8x8 px groups (not kept) | 418 | 531 | 721 | 934 |
| All, with each mask XORed with the one above (not kept) | 470 | 591 | 791 | 1,016 |

The codec cannot know how a renderer rounds its camera, so it tries the four roundings of the pose's shift on 24 probes. That
is worth 43%. The XOR was expected to help along vertical edges, and lost 11%. Of the 423 bytes, 241 are masks, modes and tones.
Entropy coding them was not tried, since the size goal was met and the time goal was not.

## Time

`video_benchmark`, `-O2`, one AVX-512 core of an AMD EPYC virtual machine at a load average of 40 to 90 on 32 threads, so runs
differ by up to 50%. It renders and encodes sessions in turn. Ranges are of three runs.

| Step | 12 sessions, µs | 1,000 sessions, µs | Bytes |
| --- | --- | --- | --- |
| First version | 3.7 to 5.7 | 5.4 to 7.8 | 451 |
| Tone votes overwrite three tables, instead of Boyer and Moore's count | 2.9 to 3.4 | 4.7 to 5.2 | 459 |
| Modes only for vectors that the prediction misses | 2.7 to 2.9 | 5.1 to 5.8 | 459 |
| Prefetch into L1, one session ahead | 2.8 to 3.4 | 4.6 to 4.9 | 459 |
| **Prefetch again in `encode`** | **2.6 to 3.0** | **3.9 to 4.3** | **459** |
| The same without `prefetch()` | | 4.0 to 4.6 | 459 |
| `tile` | 0.8 to 1.0 | 0.7 to 0.8 | 2,495 |

| Reference, 1,000 sessions | Bytes | One datagram | Wire bytes | Encode, µs |
| --- | --- | --- | --- | --- |
| `tile` | 2,495 | 0% | 3,732 | 0.7 to 0.8 |
| The previous frame | 459 | 98.6% | 1,200 | 3.9 to 4.3 |
| Acknowledged after 2 ticks | 581 | 95.0% | 1,423 | 5.3 to 5.6 |
| Acknowledged after 4 ticks | 767 | 83.7% | 1,725 | 5.3 to 5.8 |
| Acknowledged after 8 ticks | 1,046 | 54.5% | 2,081 | 5.2 to 6.9 |

Wire bytes are computed, for one parity shard, 90 bytes of header and status, and 55 per datagram. Decoding takes 1.8 µs with
warm caches, and `tile` 1.7. With AVX2, before the last step, encoding took 9.8 µs against 2.6 for `tile`, and decoding 4.7
against 2.4. A textured 1280x720 frame takes 265 KB, so large frames need a lossy codec.

**The time goal is missed by about 1.3 µs.** The roofline, estimated: about 6,500 vector operations at 2 to 4 per cycle are 0.6
to 1.2 µs, and the three work buffers with the frame and the reference exceed the 48 KB of L1. Reading and writing back 13.8 KB
at 10 to 20 GB/s per core adds 1.4 to 2.8 µs unless it overlaps. The cold penalty is at that limit. The remaining headroom is in
fusing the shift, the comparison and the packing into one pass, which needs a second code path for each vector size. Each frame
saves about two datagrams, which this benchmark does not count.

A frame replaces its reference in place, except every eighth, so a session touches 13.8 KB per frame. It holds three frames, and
up to five while acknowledgements are late.
