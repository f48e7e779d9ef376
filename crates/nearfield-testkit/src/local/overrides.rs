//! The `--set KEY=VALUE` option.

use std::str::FromStr;

use anyhow::{Context, Result};
use nearfield_daemon::config::ClusterConfig;
use toml::{Table, Value};

/// A new value for one dotted key of the cluster file. `node.NAME.KEY` addresses one node.
#[derive(Clone, Debug)]
pub struct Override {
    key: String,
    value: Value,
}

impl FromStr for Override {
    type Err = &'static str;

    /// A value that is not valid TOML is a string, so that `5s` needs no quotes.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let value = value.trim();
        Ok(Self {
            key: key.trim().into(),
            value: value.parse().unwrap_or_else(|_| value.into()),
        })
    }
}

impl Override {
    pub fn apply(&self, config: &ClusterConfig) -> Result<ClusterConfig> {
        let describe_error = || format!("cannot set {} to {}", self.key, self.value);
        let mut document = Value::try_from(config)?;
        let target = self.key.split('.').try_fold(&mut document, get_child);
        *target.with_context(describe_error)? = self.value.clone();
        document.try_into().with_context(describe_error)
    }
}

fn get_child<'a>(parent: &'a mut Value, name: &str) -> Result<&'a mut Value> {
    match parent {
        Value::Table(table) => Some(table.entry(name).or_insert(Table::new().into())),
        Value::Array(tables) => tables
            .iter_mut()
            .find(|table| table.get("name").and_then(Value::as_str) == Some(name)),
        _ => None,
    }
    .with_context(|| format!("{name:?} does not exist"))
}

#[cfg(test)]
mod tests {
    use nearfield_wire::Role;
    use nearfield_wire::config::NodeConfig;

    use super::*;

    fn apply_override(text: &str) -> Result<ClusterConfig> {
        let node = NodeConfig::new(
            "compute-0".into(),
            Role::Compute,
            "zone-0".into(),
            "a:1".into(),
            "a:2".into(),
        );
        let config = ClusterConfig {
            nodes: vec![node],
            ..Default::default()
        };
        text.parse::<Override>().unwrap().apply(&config)
    }

    #[test]
    fn sets_tables_nodes_and_bare_strings() -> Result<()> {
        assert_eq!(
            apply_override("compute.long_slots=2")?.compute.long_slots,
            2
        );
        assert_eq!(
            apply_override("node.compute-0.slots = 3")?.nodes[0].slots,
            Some(3)
        );
        assert_eq!(
            apply_override("node.compute-0.zone=quay")?.nodes[0].zone,
            "quay"
        );
        assert_eq!(apply_override(r#"cors_origins=["*"]"#)?.cors_origins, ["*"]);
        Ok(())
    }

    #[test]
    fn errors_name_the_key() {
        for key in [
            "compute.slot",
            "node.compute-9.slots",
            "version.major",
            "cors_origins",
        ] {
            let error = apply_override(&format!("{key}=1")).unwrap_err();
            assert!(error.to_string().contains(key), "{error}");
        }
    }
}
