#include "sound.h"

enum { sample_rate_hz = 48000, tone_hz = 880, tone_sample_count = sample_rate_hz / 8 };

SDL_AudioDeviceID open_sound_device(void) {
  const SDL_AudioSpec format = {.freq = sample_rate_hz, .format = AUDIO_F32SYS, .channels = 2, .samples = 512};
  const SDL_AudioDeviceID device =
      SDL_InitSubSystem(SDL_INIT_AUDIO) == 0 ? SDL_OpenAudioDevice(NULL, 0, &format, NULL, 0) : 0;
  SDL_PauseAudioDevice(device, 0);
  return device;
}

void play_catch_sound(SDL_AudioDeviceID device, double direction) {
  const double turn = 2 * SDL_acos(-1);
  const double right_share = (1 + SDL_sin(turn * direction)) / 2;
  float samples[tone_sample_count][2];
  for (int index = 0; index < tone_sample_count; ++index) {
    const double volume = 0.4 * (tone_sample_count - index) / tone_sample_count;
    const double value = volume * SDL_sin(turn * tone_hz * index / sample_rate_hz);
    samples[index][0] = (float)(value * (1 - right_share));
    samples[index][1] = (float)(value * right_share);
  }
  SDL_QueueAudio(device, samples, sizeof samples);
}
