//! Converts between signed revocations and the files of a credentials directory that record them.

use super::directory::{AUTHORITY_CERTIFICATE, TOKEN_PUBLIC_KEY};
use super::tokens::NODE_NAME_PREFIX;
use super::{CredentialsDirectory, RevocationList, RevokedNodes, SecurityError};

/// Starts a line of `token.pub`. Other PEM readers skip text outside a block (RFC 7468).
const LINE_PREFIX: &str = "Revocation: ";

/// Loads the revocations in the files that every node has.
pub fn load_installed_revocations(
    directory: &CredentialsDirectory,
) -> Result<RevocationList, SecurityError> {
    let verifier = directory.load_token_verifier()?;
    let nodes = RevokedNodes::from_authority_pem(&directory.read_authority()?)?;
    let mut revocations = RevocationList::new(nodes);
    for line in directory.read(TOKEN_PUBLIC_KEY)?.lines() {
        if let Some(signed) = line.strip_prefix(LINE_PREFIX) {
            revocations.insert(&verifier, signed)?;
        }
    }
    Ok(revocations)
}

/// Merges `signed_revocations` with every revocation that the operator's `directory` records.
pub fn merge_recorded_revocations<'a>(
    directory: &CredentialsDirectory,
    signed_revocations: impl IntoIterator<Item = &'a String>,
) -> Result<RevocationList, SecurityError> {
    let verifier = directory.load_token_verifier()?;
    let mut revocations = load_installed_revocations(directory)?;
    let issuer = directory.load_token_issuer()?;
    for signed in issuer.reissue_revocations(revocations.get_revoked_nodes())? {
        revocations.insert(&verifier, &signed)?;
    }
    for signed in signed_revocations {
        revocations.insert(&verifier, signed)?;
    }
    Ok(revocations)
}

/// Writes a result of [`merge_recorded_revocations`] to `directory`. New credentials then postdate
/// `revocations`, and a node that starts with these files enforces them whatever its disk holds.
pub fn record_revocations(
    directory: &CredentialsDirectory,
    revocations: &RevocationList,
) -> Result<(), SecurityError> {
    let mut issuer = directory.load_token_issuer()?;
    let mut authority = format!("{}\n", directory.read_authority()?.trim_end());
    let recorded_nodes = RevokedNodes::from_authority_pem(&authority)?;
    for (name, epoch, unix_us) in revocations.list_epochs_and_times() {
        match name.strip_prefix(NODE_NAME_PREFIX) {
            None => issuer.raise_epoch(name, epoch),
            Some(node) if recorded_nodes.get_revocation_time(node) < Some(unix_us) => {
                authority += &RevokedNodes::format_line(node, unix_us);
            }
            Some(_) => {}
        }
    }
    directory.save_revoked_names(&issuer)?;
    directory.write(AUTHORITY_CERTIFICATE, &authority)?;

    let content = directory.read(TOKEN_PUBLIC_KEY)?;
    let public_key = content.split(LINE_PREFIX).next().unwrap_or_default();
    let lines = (revocations.list_signed()).map(|signed| format!("{LINE_PREFIX}{signed}\n"));
    let content = format!("{}\n{}", public_key.trim_end(), String::from_iter(lines));
    directory.write(TOKEN_PUBLIC_KEY, &content)
}
