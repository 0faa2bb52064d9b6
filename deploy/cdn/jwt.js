/**
 * Reports whether $jwt is an HS256 JWT, signed with $jwt_secret, that is valid now for $stream.
 * @param {{variables: Record<string, string>}} request
 * @returns {boolean}
 */
function verifyViewer(request) {
  const variables = request.variables;
  const parts = variables.jwt.split('.');
  /** @param {string} text @returns {string} */
  const computeSignature = (text) => require('crypto').createHmac('sha256', variables.jwt_secret).update(text).digest('base64url');
  // Signing both sides again makes the time of the comparison independent of the expected signature.
  if (parts.length !== 3 || computeSignature(computeSignature(`${parts[0]}.${parts[1]}`)) !== computeSignature(parts[2])) {
    return false;
  }
  const header = JSON.parse(Buffer.from(parts[0], 'base64url').toString());
  const claims = JSON.parse(Buffer.from(parts[1], 'base64url').toString());
  const now = Date.now() / 1000;
  const leewaySeconds = 30;
  return !('crit' in header) && Number.isFinite(claims.exp) && claims.exp > now - leewaySeconds && (claims.nbf ?? 0) <= now + leewaySeconds &&
    (claims.stream ?? variables.stream) === variables.stream &&
    (!variables.jwt_issuer || claims.iss === variables.jwt_issuer) &&
    [].concat(claims.aud ?? '').includes(variables.jwt_audience);
}

export default { verifyViewer };
