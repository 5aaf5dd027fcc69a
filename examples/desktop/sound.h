// Plays the bundled game's cues.
#ifndef SOUND_H
#define SOUND_H

#include <SDL.h>

/// Returns 0 on a machine without sound.
SDL_AudioDeviceID open_sound_device(void);
/// direction is the angle from the player's heading to the catch, clockwise and in turns. device may be 0.
void play_catch_sound(SDL_AudioDeviceID device, double direction);

#endif
