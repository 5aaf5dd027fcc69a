// The sockets and the timer of play_node.c, for edges with IPv4 addresses.
addToLibrary({
  $host: { socket: null, flowId: 0, timer: null, buffer: 0 },

  $runClient__deps: ["$host"],
  $runClient() {
    clearTimeout(host.timer);
    const timeoutMs = _run_client();
    if (timeoutMs < 0) {
      process.exit(0);
    }
    host.timer = setTimeout(runClient, timeoutMs);
  },

  start_event_loop__deps: ["$runClient"],
  start_event_loop: () => setImmediate(runClient),

  send_to_edge__deps: ["$host", "$runClient"],
  send_to_edge(ip, port, flowId, data, size) {
    if (host.socket === null || flowId !== host.flowId) {
      host.buffer ||= _malloc(65536);
      host.flowId = flowId;
      host.socket = require("node:dgram").createSocket("udp4", (message) => {
        HEAPU8.set(message, host.buffer);
        _receive_datagram(host.buffer, message.length);
        runClient();
      });
    }
    host.socket.send(HEAPU8.slice(data, data + size), port, HEAPU8.subarray(ip + 12, ip + 16).join("."));
  },
});
