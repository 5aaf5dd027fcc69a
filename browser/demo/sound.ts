let audio: AudioContext | undefined;

/** Call it from a gesture, before which a browser plays nothing. */
export function enableSound(): void {
  void (audio ??= new AudioContext()).resume();
}

/** Plays a rising chime, from the left for a pan of -1 and from the right for 1. */
export function playCatch(pan: number): void {
  if (audio === undefined) {
    return;
  }
  for (const [index, frequency] of [660, 880, 1320].entries()) {
    const startTime = audio.currentTime + 0.06 * index;
    const oscillator = new OscillatorNode(audio, { type: "triangle", frequency });
    const envelope = new GainNode(audio);
    envelope.gain.setValueAtTime(0.25, startTime).exponentialRampToValueAtTime(0.001, startTime + 0.25);
    oscillator.connect(envelope).connect(new StereoPannerNode(audio, { pan })).connect(audio.destination);
    oscillator.start(startTime);
    oscillator.stop(startTime + 0.25);
  }
}
