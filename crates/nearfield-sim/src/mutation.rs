//! Measures what the simulator can detect, by removing one safety rule at a time.

use std::fmt;

use strum::VariantArray;

/// A defect that a run must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    ClaimRule(nearfield_replication::Rule),
    ControlRule(nearfield_membership::Rule),
    /// Edge routers drop one reply in twenty.
    DropReplies,
    /// The identities of site-scoped functions, as devices see them, lack the site.
    DropSites,
}

impl Mutation {
    pub fn list_all() -> Vec<Self> {
        let claim_rules = nearfield_replication::Rule::VARIANTS.iter().copied();
        let control_rules = nearfield_membership::Rule::VARIANTS.iter().copied();
        claim_rules
            .map(Self::ClaimRule)
            .chain(control_rules.map(Self::ControlRule))
            .chain([Self::DropReplies, Self::DropSites])
            .collect()
    }
}

/// Evaluates `run` with the rule of `mutation` removed on this thread.
pub(crate) fn with_removed_rule<T>(mutation: Option<Mutation>, run: impl FnOnce() -> T) -> T {
    let (claim_rule, control_rule) = match mutation {
        Some(Mutation::ClaimRule(rule)) => (Some(rule), None),
        Some(Mutation::ControlRule(rule)) => (None, Some(rule)),
        Some(Mutation::DropReplies | Mutation::DropSites) | None => (None, None),
    };
    // While the checkers of one run wait for other threads, rayon may start another run on this one.
    let outer_claim_rule = nearfield_replication::REMOVED_RULE.replace(claim_rule);
    let outer_control_rule = nearfield_membership::REMOVED_RULE.replace(control_rule);
    let output = run();
    nearfield_replication::REMOVED_RULE.set(outer_claim_rule);
    nearfield_membership::REMOVED_RULE.set(outer_control_rule);
    output
}

impl fmt::Display for Mutation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&match self {
            Self::ClaimRule(rule) => format!("{rule:?}"),
            Self::ControlRule(rule) => format!("{rule:?}"),
            Self::DropReplies | Self::DropSites => format!("{self:?}"),
        })
    }
}

impl std::str::FromStr for Mutation {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let mutations = Self::list_all();
        let names = Vec::from_iter(mutations.iter().map(Self::to_string));
        let index = names.iter().position(|known| known == name);
        index
            .map(|index| mutations[index])
            .ok_or_else(|| format!("expected one of {}", names.join(", ")))
    }
}
