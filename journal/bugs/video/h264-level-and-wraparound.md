# H.264 streams declared level 5.2, and let `frame_num` wrap around

**Found by** a model tester in an earlier round, who decoded the streams with Android's libavc.

**Symptom.** A decoder may refuse level 5.2, although 1280x720 px needs only 3.2. libavc failed for good after a loss across
the wraparound of `frame_num`, which comes every 9 minutes.

**Cause.** The level caps OpenH264's bitrate, which may rise later, so the encoder chose the highest. It sent no keyframe unasked.

**Fix.** The level follows from the size and the bitrate, and the encoder reopens if the bitrate outgrows it. It is at least
3.1, which permits 14 Mbit/s, so rate control rarely causes that. An IDR picture follows the last `frame_num`.

**Tests.** `H264Codec.declares_no_higher_level_than_it_needs`, `raises_the_level_only_for_a_bitrate_beyond_it` and
`sends_a_keyframe_in_place_of_a_wraparound_of_the_frame_number`. libavc itself was not run again.

**Cost.** One keyframe every 32,768 frames, and one at each rise of the level.
