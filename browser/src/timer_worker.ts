// Replies after the latest message's delay in milliseconds. A browser does not throttle a hidden page's workers.
export {};

let timeout: ReturnType<typeof setTimeout> | undefined;

onmessage = ({ data: delayMs }: MessageEvent<number>) => {
  clearTimeout(timeout);
  timeout = setTimeout(() => postMessage(null), delayMs);
};
