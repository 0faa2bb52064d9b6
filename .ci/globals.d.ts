// The watch page loads hls.js with a script element, which defines this global.
declare const Hls: typeof import('hls.js').default;
type Hls = import('hls.js').default;
